package control

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type unreadable struct {
	vfs.FS
	err error
}

func (u unreadable) Open(string, ...vfs.OpenOption) (vfs.File, error) { return nil, u.err }

func TestOnlyABadSectorMakesAnUnreadableTopologyDamaged(t *testing.T) {
	for cause, damaged := range map[error]bool{syscall.EIO: true, syscall.EMFILE: false, syscall.EACCES: false} {
		if _, _, err := LoadTopology(unreadable{vfs.NewMem(), cause}, TopologyFile); !errors.Is(err, cause) || errors.Is(err, ErrDamaged) != damaged {
			t.Errorf("%v gives %v", cause, err)
		}
	}
}
