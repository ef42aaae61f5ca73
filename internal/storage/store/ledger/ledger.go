// Package ledger keeps a small state in a store, and lets only its owners change that.
//
// A ledger is the objects DIR/0000000001.catalogue, DIR/0000000002.catalogue and so on. Each is an entry with the whole
// state, and is created only if its number is free. So a change takes effect only if it directly follows the entry that
// it was worked out from, however late it arrives. No entry is replaced or deleted, so no number is ever free again, and
// the store's keys need not allow either.
//
// A blank entry is an empty object, which fits in a full store. It leaves the state as it was.
package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

const (
	suffix        = ".catalogue"
	format        = 1
	maxEntryBytes = 64 << 20
)

// Ledger is the entries in one directory of a store.
type Ledger struct {
	Store store.Store
	Dir   string
}

// Head is a ledger as of one entry. The zero Head is an empty ledger.
type Head struct {
	Number uint64 `json:"number"`
	// Blank is the number of the latest entry that was blank or damaged.
	Blank uint64 `json:"blank,omitempty"`
	// ID is drawn for the first entry that is not blank. It tells the ledger from others, whatever their URLs.
	ID     uint64          `json:"id,string"`
	Owners map[string]Hex  `json:"owners"` // the latest token of each
	State  json.RawMessage `json:"state"`

	// Damage is set if an entry cannot be read, and only blank ones follow it. The rest is then as of an earlier one.
	Damage string `json:"-"`
}

// Hex is a number that JSON has as text, since many of its readers round large ones.
type Hex uint64

// MarshalText implements encoding.TextMarshaler.
func (h Hex) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%016x", uint64(h)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*h = Hex(n)
	return err
}

// envelope is an entry's object. The checksum is the xxhash of the bytes of Entry.
type envelope struct {
	Format   int             `json:"shardline_catalogue_format"`
	Checksum Hex             `json:"checksum"`
	Entry    json.RawMessage `json:"entry"`
}

func (h *Head) encode() ([]byte, error) {
	body, err := json.Marshal(h)
	if err != nil {
		return nil, err
	}
	return json.Marshal(envelope{format, Hex(xxhash.Sum64(body)), body})
}

var errLaterFormat = cluster.Errorf(cluster.BadRequest, "a later release of Shardline has used this store")

func decode(data []byte, number uint64) (*Head, error) {
	var outer envelope
	switch err := json.Unmarshal(data, &outer); {
	case err != nil:
		return nil, err
	case Hex(xxhash.Sum64(outer.Entry)) != outer.Checksum:
		return nil, errors.New("its checksum is wrong")
	case outer.Format != format:
		return nil, errLaterFormat
	}
	h := new(Head)
	if err := json.Unmarshal(outer.Entry, h); err != nil {
		return nil, err
	}
	if h.Number != number {
		return nil, fmt.Errorf("it has the number %d", h.Number)
	}
	return h, nil
}

// Key returns the key of an entry.
func (l Ledger) Key(number uint64) string { return fmt.Sprintf("%s/%010d%s", l.Dir, number, suffix) }

// Highest returns the last entry that a listing shows, or 0.
func (l Ledger) Highest(listing []store.Object) (highest uint64) {
	for _, o := range listing {
		digits := strings.TrimSuffix(strings.TrimPrefix(o.Key, l.Dir+"/"), suffix)
		if n, err := strconv.ParseUint(digits, 10, 32); err == nil && o.Key == l.Key(n) {
			highest = max(highest, n)
		}
	}
	return highest
}

// Read returns the latest entry. It fetches keys, and needs no listing. known is 0 or any entry that was ever created:
// a late one saves requests, and leads past entries that the store has lost.
func (l Ledger) Read(ctx context.Context, known uint64) (*Head, error) {
	last, err := l.findLast(ctx, known)
	if err != nil {
		return nil, err
	}
	return l.ReadAt(ctx, last)
}

// ReadAt returns the ledger as of an entry that was created.
func (l Ledger) ReadAt(ctx context.Context, last uint64) (*Head, error) {
	head, damage := new(Head), ""
	for number := last; number > 0 && head.Number == 0; number-- {
		data, err := store.ReadSmall(ctx, l.Store, l.Key(number), maxEntryBytes)
		lost := errors.Is(err, fs.ErrNotExist) || errors.Is(err, store.ErrArchived) || errors.Is(err, store.ErrUnreadable)
		if err != nil && !lost {
			return nil, err
		}
		if err == nil && len(data) > 0 {
			var read *Head
			if read, err = decode(data, number); err == nil {
				head = read
			}
		}
		if cluster.Is(err, cluster.BadRequest) && !lost {
			return nil, err
		}
		if err != nil {
			damage = fmt.Sprintf("%s cannot be read: %v", l.Key(number), err)
		}
	}
	if head.Number != last {
		head.Number, head.Blank, head.Damage = last, last, damage
	}
	return head, nil
}

// findLast doubles its step until it finds a number free, and then halves it. Entries that come meanwhile do no harm:
// the result was the last at some moment of the call.
func (l Ledger) findLast(ctx context.Context, last uint64) (uint64, error) {
	for step, rising := uint64(1), true; step > 0; {
		_, err := store.ReadSmall(ctx, l.Store, l.Key(last+step), 0)
		switch {
		case err == nil, errors.Is(err, store.ErrArchived):
			last += step
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, store.ErrDenied): // as S3 says if the request may not list the bucket
			rising = false
		default:
			return 0, err
		}
		if rising {
			step *= 2
		} else {
			step /= 2
		}
	}
	return last, nil
}
