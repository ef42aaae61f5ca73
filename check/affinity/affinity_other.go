//go:build !linux

package affinity

import "errors"

// Cores knows of only one.
func Cores() []int { return []int{0} }

// Pin always fails.
func Pin(int, []int) error { return errors.ErrUnsupported }
