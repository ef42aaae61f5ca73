//go:build !linux

package rig

import "errors"

func fill(string) error { return errors.ErrUnsupported }

func (*node) cutPower() error { return errors.ErrUnsupported }
