package rig

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/shardline/shardline/check/ruled"
	"github.com/shardline/shardline/internal/node/local"
)

// backUpAndRestore kills a node during a backup, and restores that into a cluster of another size. Writes wait
// meanwhile, so the new cluster must export the same bytes as the old one did.
func (s *strike) backUpAndRestore() error {
	dir := filepath.Join(s.opts.Dir, fmt.Sprint("backup-", s.From))
	store := "file://" + filepath.Join(dir, "store")
	want, err := s.backUpWithKill(store)
	if err != nil {
		return err
	}
	opts := local.Options{Binary: s.opts.Binary, Dir: filepath.Join(dir, "cluster"), Nodes: 2, Groups: []int{0, 5}[s.random.IntN(2)]}
	if s.opts.Port != 0 {
		opts.Port = s.portsOf(len(s.nodes))
	}
	restored, err := local.Start(s.ctx, opts)
	if err != nil {
		return err
	}
	defer restored.Stop()
	if err := s.command(s.ctx, "restore", "--from", store, "--url", restored.URLs()[0]); err != nil {
		return err
	}
	got, err := s.digestOfAll(restored.URLs()[1])
	if err != nil || got != want {
		return errors.Join(err, fmt.Errorf("the cluster in %s does not export what was backed up", dir))
	}
	restored.Stop()
	return os.RemoveAll(dir)
}

func (s *strike) backUpWithKill(store string) (digest string, err error) {
	defer s.Client.HoldWrites()()
	digest, err = s.digestOfAll(s.nodes[s.spared[0]].url)
	if err != nil {
		return "", err
	}
	done := make(chan error, 1)
	go func() {
		done <- s.operate(s.ctx, s.Nodes[0], "backup", "--to", store, "--url", s.nodes[s.spared[0]].url)
	}()
	s.sleep(time.Duration(50+s.random.IntN(300)) * time.Millisecond)
	s.kill(s.Nodes...)
	return digest, errors.Join(<-done, s.start(s.Nodes...))
}

// digestOfAll leaves out the results of rules, which go on while writes wait.
func (s *strike) digestOfAll(url string) (string, error) {
	hash, export := sha256.New(), s.shardline(s.ctx, "export", "--format", "csv", `{__name__!="",`+ruled.NoResults+"}", "--url", url)
	var messages strings.Builder
	export.Stdout, export.Stderr = hash, &messages
	if err := export.Run(); err != nil {
		return "", fmt.Errorf("export: %w: %s", err, &messages)
	}
	return string(hash.Sum(nil)), nil
}
