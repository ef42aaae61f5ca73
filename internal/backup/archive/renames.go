package archive

import (
	"errors"
	"strings"
	"unicode"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Rename is a cluster.Rename, as a Backup spells it.
type Rename struct {
	Command string `json:"command"`
	Merge   bool   `json:"merge,omitempty"`
}

// UnfinishedRenames returns the backup's Renames as a topology has them.
func (b *Backup) UnfinishedRenames() (all []cluster.Rename) {
	for _, r := range b.Renames {
		all = append(all, cluster.Rename(r))
	}
	return all
}

func (b *Backup) checkRenames() error {
	bytes := 0
	for _, r := range b.Renames {
		if bytes += len(r.Command); r.Command == "" || strings.ContainsFunc(r.Command, unicode.IsControl) || bytes > cluster.MaxRenameBytes {
			return errors.New("its record of unfinished renames is malformed")
		}
	}
	return nil
}
