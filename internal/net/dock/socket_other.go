//go:build !linux

package dock

import (
	"errors"
	"net"
)

// Other systems dock nothing, so only newPoller is ever called.
type (
	descriptor int32
	poller     struct{}
)

func newPoller() (poller, error) { return poller{}, errors.ErrUnsupported }

func (*poller) add(descriptor) error             { return errors.ErrUnsupported }
func (*poller) remove(descriptor)                {}
func (*poller) close()                           {}
func (*poller) ready(dst []event, _ int) []event { return dst }

func socketOf(net.Conn) (descriptor, error)    { return 0, errors.ErrUnsupported }
func (descriptor) intoConn() (net.Conn, error) { return nil, errors.ErrUnsupported }
func (descriptor) close()                      {}
func (descriptor) peek([]byte) ([]byte, bool)  { return nil, false }
func (descriptor) waiting() int                { return 0 }
func (descriptor) read([]byte) int             { return 0 }
func (descriptor) skip(int) bool               { return false }
func (descriptor) send([]byte) (int, error)    { return 0, errors.ErrUnsupported }
