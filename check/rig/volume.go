package rig

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
)

// A node's own disk is ext4 on a loop device. Its image is a sparse file on a tmpfs, the store.

func (n *node) store() string { return n.disk + ".store" }
func (n *node) image() string { return filepath.Join(n.store(), "image") }

func (n *node) makeDisk() error {
	for _, step := range [][]string{
		{"mkdir", n.store()},
		{"mount", "-t", "tmpfs", "-o", "size=1025m", "tmpfs", n.store()},
		{"mkfs.ext4", "-q", "-m", "0", n.image(), "1g"},
		{"fallocate", "-l", "1g", n.image()}, // so that the journal and the inodes always have space
	} {
		if err := run(exec.Command(step[0], step[1:]...)); err != nil {
			return err
		}
	}
	if err := n.mount(); err != nil {
		return err
	}
	return n.trim()
}

// mount turns off what ext4 does to save programs that forget an fsync.
func (n *node) mount() error {
	return run(exec.Command("mount", "-o", "loop,noauto_da_alloc,commit=60", n.image(), n.disk))
}

func (n *node) unmount() error {
	return run(exec.Command("umount", n.disk))
}

func (n *node) remount() error {
	if err := n.unmount(); err != nil {
		return err
	}
	return n.mount()
}

func (n *node) removeDisk() error {
	return errors.Join(n.unmount(), run(exec.Command("umount", "--lazy", n.store())))
}

// trim gives the disk's free blocks back to the store.
func (n *node) trim() error { return run(exec.Command("fstrim", n.disk)) }

func (n *node) sync() error { return run(exec.Command("sync", "--file-system", n.disk)) }

// freezeDisk makes every write wait.
func (n *node) freezeDisk() error { return run(exec.Command("fsfreeze", "--freeze", n.disk)) }
func (n *node) thawDisk() error   { return run(exec.Command("fsfreeze", "--unfreeze", n.disk)) }

func (n *node) writable() error { return os.WriteFile(filepath.Join(n.disk, "writable"), nil, 0o600) }
