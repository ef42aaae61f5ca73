//go:build !linux

package bench

import "errors"

var errNotLinux = errors.New("cold dashboards can be measured only on Linux")

func evict(string) error { return errNotLinux }

func diskReadBytes(int) (int64, error) { return 0, errNotLinux }
