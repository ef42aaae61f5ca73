package access

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/model/selector"
)

// Member has digests of who someone from single sign-on is, and of what they may read. Only such a caller's scope can change
// between two requests. It is zero for all others.
type Member struct{ Name, Scope uint64 }

// MemberOf returns the same on every node, whatever the order of the user groups.
func MemberOf(c *Caller) Member {
	texts := slices.Compact(slices.Sorted(slices.Values(c.Readable.Texts())))
	return Member{digest(c.Name), digest(texts...)}
}

// digest is never zero.
func digest(texts ...string) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", texts))
	return binary.LittleEndian.Uint64(sum[:]) | 1
}

// ChangedSince reports whether an earlier caller was the same person with another scope.
func (m Member) ChangedSince(earlier Member) bool {
	return m.Name == earlier.Name && m.Scope != earlier.Scope
}

// Covers reports whether the selectors of one grant surely allow all that those of another do.
func Covers(wider, narrower []string) bool {
	if !slices.ContainsFunc(narrower, func(text string) bool { return !slices.Contains(wider, text) }) {
		return true
	}
	set, err := selector.NewSet(wider)
	return err == nil && (set.HasAll() || set.Covers(narrower))
}
