package rig

import (
	"context"
	"os"
	"os/exec"
	"strconv"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/base/child"
	"github.com/shardline/shardline/internal/tools/bench"
)

// Victoria is a running VictoriaMetrics.
type Victoria struct {
	*bench.Target
	URL     string
	process *exec.Cmd
}

// StartVictoria runs the program on loopback with its data in dir. A port of zero is any that is free.
func StartVictoria(ctx context.Context, program, dir string, port int, flags ...string) (_ *Victoria, err error) {
	if port == 0 {
		port, err = child.FreePorts(1)
		if err != nil {
			return nil, err
		}
	}
	address := "127.0.0.1:" + strconv.Itoa(port)
	v := &Victoria{URL: "http://" + address}
	v.Target, err = bench.Connect(client.Config{URLs: []string{address}})
	if err != nil {
		return nil, err
	}
	v.process = exec.CommandContext(ctx, program, append(flags, "-storageDataPath", dir, "-httpListenAddr", address, "-loggerLevel", "ERROR")...)
	v.process.Stderr = os.Stderr
	if err := v.process.Start(); err != nil {
		return nil, err
	}
	if err := v.Health(ctx); err != nil {
		v.Stop()
		return nil, err
	}
	return v, nil
}

// Stop kills it, so its data must be thrown away.
func (v *Victoria) Stop() {
	v.Close()
	_ = v.process.Process.Kill()
	_ = v.process.Wait()
}
