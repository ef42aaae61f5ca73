package accounts

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
)

// Limits of saved boards.
const (
	MaxBoardBytes = 128 << 10
	maxTitle      = 200
	// ownerBytes is for all boards of one name, so that nobody takes the others' room.
	ownerBytes = 2 << 20
	// A request holds about listedBytes for a board of a list, and shownCopies of one that it shows: an escape takes six bytes.
	listedBytes, shownCopies = 192, 8
)

var boardID = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

// Draft is what a user saves.
type Draft struct {
	Title string `json:"title"`
	// View is the page's, and means nothing to a node.
	View json.RawMessage `json:"view,omitempty"`
	// Public shows the board to all readers, whatever their scopes.
	Public bool `json:"public"`
	// Version is the one that was edited, or zero for a new board.
	Version uint64 `json:"version"`
}

// Board is a saved Draft.
type Board struct {
	ID string `json:"id"`
	Draft
	Owner string `json:"owner"`
	// Scope is what its owner could read, or nil for all. A board may name such series, so only those who can read as much see it.
	Scope     []string  `json:"scope,omitempty"`
	ChangedBy string    `json:"changed_by"`
	ChangedAt time.Time `json:"changed_at"`
	Editable  bool      `json:"editable"` // by the caller
}

// shownTo returns the board as a caller sees it, or nil.
func (b *Board) shownTo(c *access.Caller) *Board {
	if b == nil {
		return nil
	}
	shown := *b
	shown.Editable = c.Readable == nil || b.Scope != nil && c.Readable.Covers(b.Scope)
	if shown.Editable {
		return &shown
	}
	if shown.Scope, shown.Owner, shown.ChangedBy = nil, "", ""; !b.Public {
		return nil
	}
	return &shown
}

// Boards is a node's copy of the saved boards. Each call first brings it up to date.
type Boards struct {
	rt       sched.Runtime
	registry Registry
	reading  shared

	mu    sync.RWMutex
	table registry.Table
	heads map[string]*Board // without their views; none is ever changed
}

// NewBoards returns an empty copy.
func NewBoards(rt sched.Runtime, r Registry) *Boards {
	return &Boards{rt: rt, registry: r, reading: newShared(), heads: map[string]*Board{}}
}

func (all *Boards) position() (latest, digest uint64) { return all.table.Latest(), all.table.Digest() }

func (all *Boards) take(items []registry.Item, anew bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if anew {
		all.table, all.heads = registry.Table{}, map[string]*Board{}
	}
	for _, it := range items {
		all.table.Set(it)
		delete(all.heads, it.Key)
		if b := boardOf(it); b != nil {
			b.View, all.heads[it.Key] = nil, b
		}
	}
}

func boardOf(it registry.Item) *Board {
	b := new(Board)
	if json.Unmarshal(it.Value, b) != nil {
		return nil
	}
	b.Version = it.Version
	return b
}

// look calls f with the copy up to date and locked.
func (all *Boards) look(ctx context.Context, f func()) error {
	err := all.reading.do(ctx, all.rt, func() error { return follow(ctx, all.registry, registry.Boards, all) })
	if err == nil {
		all.mu.RLock()
		defer all.mu.RUnlock()
		f()
	}
	return err
}

// List returns the caller's boards whose titles or owners have all of some words, by title and without their views.
func (all *Boards) List(ctx context.Context, search string) ([]*Board, error) {
	caller, err := access.From(ctx)
	if err != nil {
		return nil, err
	}
	found, words := []*Board{}, strings.Fields(strings.ToLower(search[:min(len(search), 4*maxTitle)]))
	err = all.look(ctx, func() {
		for _, head := range all.heads {
			if b := head.shownTo(caller); b != nil {
				text := strings.ToLower(b.Title + " " + b.Owner)
				if !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) }) {
					found = append(found, head)
				}
			}
		}
	})
	if err := cmp.Or(err, memory.Take(ctx, len(found)*listedBytes)); err != nil {
		return nil, err
	}
	for i, head := range found {
		found[i] = head.shownTo(caller)
	}
	slices.SortFunc(found, func(a, b *Board) int { return cmp.Or(cmp.Compare(a.Title, b.Title), cmp.Compare(a.ID, b.ID)) })
	return found, nil
}

// Get returns one.
func (all *Boards) Get(ctx context.Context, id string) (*Board, error) {
	caller, err := access.From(ctx)
	if err != nil {
		return nil, err
	}
	var it registry.Item
	if err := all.look(ctx, func() { it = all.table.Get(id) }); err != nil {
		return nil, err
	}
	if err := memory.Take(ctx, shownCopies*len(it.Value)); err != nil {
		return nil, err
	}
	b := boardOf(it).shownTo(caller)
	if b == nil {
		return nil, fmt.Errorf("%w: there is no board %.100q", ErrMissing, id)
	}
	return b, nil
}

// Save fails with ErrConflict if the board no longer has the draft's version.
func (all *Boards) Save(ctx context.Context, id string, d *Draft) (*Board, error) {
	if !boardID.MatchString(id) || strings.TrimSpace(d.Title) == "" || utf8.RuneCountInString(d.Title) > maxTitle || len(d.View) == 0 {
		return nil, cluster.Errorf(cluster.BadRequest, "a board needs an ID of at most 64 letters, digits, - and _, a title of at most %d characters, and a view", maxTitle)
	}
	caller, err := access.From(ctx)
	if err != nil {
		return nil, err
	}
	b := &Board{ID: id, Owner: caller.Name, Scope: caller.Readable.Texts(), Editable: true}
	if d.Version != 0 {
		if b, err = all.toEdit(ctx, id, d.Version); err != nil {
			return nil, err
		}
	}
	b.Draft, b.ChangedBy, b.ChangedAt = *d, caller.Name, all.rt.Wall().UTC()
	var value bytes.Buffer
	encoder := json.NewEncoder(&value)
	encoder.SetEscapeHTML(false) // answers do that
	if err := encoder.Encode(b); err != nil {
		return nil, err
	}
	b.Version, err = all.change(ctx, b.Owner, registry.Change{Key: id, Value: value.Bytes(), Checked: true, Version: d.Version})
	return b, err
}

// Delete is Save of nothing. It returns what the board was.
func (all *Boards) Delete(ctx context.Context, id string, version uint64) (*Board, error) {
	b, err := all.toEdit(ctx, id, version)
	if err == nil {
		_, err = all.change(ctx, b.Owner, registry.Change{Key: id, Checked: true, Version: version})
	}
	return b, err
}

func (all *Boards) toEdit(ctx context.Context, id string, version uint64) (*Board, error) {
	switch b, err := all.Get(ctx, id); {
	case err != nil:
		return nil, err
	case !b.Editable:
		return nil, fmt.Errorf("%w: this board is for a wider scope than yours: save a copy", ErrForbidden)
	case b.Version != version:
		return nil, fmt.Errorf("%w: %s changed this board at %s", ErrConflict, b.ChangedBy, b.ChangedAt.Format(time.RFC3339))
	default:
		return b, nil
	}
}

// checkRoom returns what an owner has left after a change, or nil if that has no limit.
func (all *Boards) checkRoom(ctx context.Context, owner string, c registry.Change) (left *registry.Leeway, err error) {
	caller, err := access.From(ctx)
	if err != nil {
		return nil, err
	}
	if caller.Named && !caller.IsAdmin && len(c.Value) > 0 {
		err = all.look(ctx, func() {
			left = &registry.Leeway{Since: all.table.Latest(), Bytes: ownerBytes - len(c.Value)}
			for id, other := range all.heads {
				if other.Owner == owner && id != c.Key {
					left.Bytes -= len(all.table.Get(id).Value)
				}
			}
		})
	}
	if left != nil && left.Bytes < 0 {
		err = cluster.Errorf(cluster.BadRequest, "the boards of %s would pass their limit of %d MiB: delete some", owner, ownerBytes>>20)
	}
	return left, err
}

func (all *Boards) change(ctx context.Context, owner string, c registry.Change) (version uint64, err error) {
	for ctx.Err() == nil {
		p := registry.NewPut(registry.Boards, c)
		if p.Leeway, err = all.checkRoom(ctx, owner, c); err != nil {
			return 0, err
		}
		switch out, err := put(ctx, all.registry, "boards", p); {
		case err != nil:
			return 0, err
		case out.Clash:
			return 0, fmt.Errorf("%w: someone else has saved or deleted a board with this ID", ErrConflict)
		case !out.Stale:
			return out.Version, nil
		}
	}
	return 0, ctx.Err()
}
