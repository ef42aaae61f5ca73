package rig

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// sockets lists the inodes of a process's sockets. A dead process has none.
func sockets(pid int) []uint32 {
	var inodes []uint32
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		target, _ := os.Readlink(dir + file.Name())
		if inode, err := strconv.ParseUint(strings.Trim(target, "socket:[]"), 10, 32); err == nil {
			inodes = append(inodes, uint32(inode))
		}
	}
	return inodes
}

// peerInode looks up the other end of a connection on loopback through sock_diag(7), or returns zero.
// Reading /proc/net/tcp instead takes seconds on a machine with many connections.
func peerInode(conn net.Conn) uint32 {
	from, to := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	type request struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		FromPort, ToPort       [2]byte
		From, To               [16]byte
		Interface              uint32
		Cookie                 uint64
	}
	r := request{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), Cookie: ^uint64(0)}
	r.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(r)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(r.FromPort[:], uint16(from.Port))
	binary.BigEndian.PutUint16(r.ToPort[:], uint16(to.Port))
	copy(r.From[:], from.IP.To4())
	copy(r.To[:], to.IP.To4())
	message, err := binary.Append(nil, binary.NativeEndian, r)
	if err != nil {
		return 0
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	kernel := os.NewFile(uintptr(fd), "sock_diag")
	defer kernel.Close()
	const inodeOffset = unix.SizeofNlMsghdr + 68 // in inet_diag_msg
	reply := make([]byte, 1024)
	if _, err := kernel.Write(message); err != nil {
		return 0
	}
	if n, err := kernel.Read(reply); err != nil || n < inodeOffset+4 || binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return binary.NativeEndian.Uint32(reply[inodeOffset:])
}

// anonymousBytes returns a process's resident memory, but for its mapped files. A dead process has none.
func anonymousBytes(pid int) int64 {
	var size, resident, shared int64
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	_, _ = fmt.Sscan(string(text), &size, &resident, &shared)
	return (resident - shared) * int64(os.Getpagesize())
}

// mappings counts the ranges of a process's address space. A dead process has none.
func mappings(pid int) int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	return int64(strings.Count(string(text), "\n"))
}
