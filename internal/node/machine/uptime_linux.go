package machine

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Uptime names this boot, and says how long it has lasted. The name is empty if it cannot tell.
// A sleep does not count, as the kernel measures that by the hardware's wall clock, which may be wrong.
func Uptime() (boot string, uptime time.Duration) {
	var now unix.Timespec
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) != nil {
		return "", 0
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a container may count from another moment
	return string(id) + string(offsets), time.Duration(now.Nano())
}
