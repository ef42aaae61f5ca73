package rig

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// fill grows a file until its file system is full.
func fill(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for size, step := info.Size(), int64(64<<20); step >= 4096; {
		if err := unix.Fallocate(int(file.Fd()), 0, size, step); errors.Is(err, unix.ENOSPC) {
			step /= 4
		} else if err != nil && !errors.Is(err, unix.EINTR) {
			return err
		} else if err == nil {
			size += step
		}
	}
	return nil
}

// cutPower stops the disk's file system without writing anything more, until it is mounted again.
func (n *node) cutPower() error {
	const loopMajor, shutdown, noLogFlush = 7, 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	root, err := os.Open(n.disk)
	if err != nil {
		return err
	}
	defer root.Close()
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Fstat(int(root.Fd()), &own), unix.Stat(n.disk+"/..", &parent)); err != nil {
		return err
	}
	if unix.Major(own.Dev) != loopMajor || own.Dev == parent.Dev { // it would stop somebody else's file system
		return fmt.Errorf("%s is not a disk of the node's own", n.disk)
	}
	return unix.IoctlSetPointerInt(int(root.Fd()), shutdown, noLogFlush)
}
