//go:build !linux

package rig

import "errors"

func (*node) evict(int) error { return errors.ErrUnsupported }
