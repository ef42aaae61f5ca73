//go:build linux

package rig

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/tools/bench"
)

// CPUTime returns that of all nodes. It is exact, where their metrics count in steps of 10 ms.
func CPUTime(c *bench.Target) (total time.Duration, err error) {
	const scheduled = 2 // the kind of clock that clock_getcpuclockid returns
	for _, node := range c.Local.Nodes() {
		var used unix.Timespec
		if err := unix.ClockGettime(int32(^node.PID<<3|scheduled), &used); err != nil {
			return 0, fmt.Errorf("CPU time of %s: %w", node.HTTP, err)
		}
		total += time.Duration(used.Nano())
	}
	return total, nil
}
