//go:build !linux

package bench

import "errors"

var errNotLinux = errors.New("cold dashboards can be measured only on Linux")

func evict(string) error { return errNotLinux }

// ReadsOf needs Linux.
func ReadsOf(string, ...int) (DiskReads, error) { return DiskReads{}, errNotLinux }
