// Package access says who a request comes from, and what they may do.
package access

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"time"
	"unicode/utf8"
	"unsafe"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// Limits of one grant's selectors.
const (
	MaxSelectors     = 100
	MaxSelectorBytes = 32 << 10
)

// Grant is what a named token, or a group of an identity provider, allows.
type Grant struct {
	Name    string    `json:"name"`
	Read    []string  `json:"read,omitempty"`
	Write   []string  `json:"write,omitempty"`
	Admin   bool      `json:"admin,omitempty"`
	Expires time.Time `json:"expires,omitzero"`
}

// HasScopeOf reports whether another allows the same, in the same words.
func (g *Grant) HasScopeOf(other *Grant) bool {
	return g.Admin == other.Admin && slices.Equal(g.Read, other.Read) && slices.Equal(g.Write, other.Write)
}

// Grants is all that have been given, by name.
type Grants struct {
	Tokens []Grant `json:"tokens"`
	Groups []Grant `json:"groups"`
	// Suspended says that those from before an override allow nothing, until an operator resumes them.
	Suspended bool `json:"suspended,omitempty"`
}

// Event is something that someone did, in the audit trail.
type Event struct {
	At      time.Time `json:"at"`
	Who     string    `json:"who"`
	From    string    `json:"from"`
	What    string    `json:"what"`
	Detail  string    `json:"detail"`
	Outcome string    `json:"outcome"` // begun, done, or failed with the reason
}

// OutcomeKey follows an event's key in that of its outcome. The two are apart, so that they may be stored in any order.
const OutcomeKey = "/outcome"

// tokenName has no bound on the length, which would compile to megabytes.
var tokenName = regexp.MustCompile(`^[\pL\pN][\pL\pN\pM._@+-]*$`)

// CheckName fails unless a token may have the name.
func CheckName(name string) error {
	if utf8.RuneCountInString(name) > 64 || !tokenName.MatchString(name) {
		return cluster.Errorf(cluster.BadRequest, "name: %.100q must begin with a letter or a digit, and have at most 64 of those or of . _ @ + -", name)
	}
	return nil
}

// Check fails unless the grant allows something, within the limits.
func (g *Grant) Check() error {
	texts, bytes := slices.Concat(g.Read, g.Write), 0
	for _, text := range texts {
		bytes += len(text)
	}
	switch {
	case len(texts) == 0 && !g.Admin:
		return cluster.Errorf(cluster.BadRequest, "it has no scope: give --read SELECTOR, --write SELECTOR or --admin")
	case len(texts) > MaxSelectors || bytes > MaxSelectorBytes:
		return cluster.Errorf(cluster.BadRequest, "it has %d selectors of %d bytes, and the limits are %d and %d", len(texts), bytes, MaxSelectors, MaxSelectorBytes)
	}
	if _, err := selector.NewSet(texts); err != nil {
		return cluster.Errorf(cluster.BadRequest, "scope: %v", err)
	}
	return nil
}

// Caller is who a request comes from. It never changes.
type Caller struct {
	Name string
	// Named is false for the tokens of a node's own, which many clients share.
	Named                  bool
	Reads, Writes, IsAdmin bool
	Readable               *selector.Set // nil for all
	Writable               series.Scope  // likewise
	// Grant is nil unless it is Named. Revocation is the key of the record that revoking a named token leaves.
	Grant      *Grant
	Revocation string
	// Groups has that key for the grant of each user group that gives someone from single sign-on a scope, by the group's name.
	Groups map[string]string
	Member Member
}

// Caller compiles the grant.
func (g *Grant) Caller() (*Caller, error) {
	c := &Caller{Name: g.Name, Named: true, Grant: g, IsAdmin: g.Admin, Reads: g.Admin || len(g.Read) > 0, Writes: g.Admin || len(g.Write) > 0}
	if g.Admin {
		return c, nil
	}
	readable, err := selector.NewSet(g.Read)
	if err != nil {
		return nil, err
	}
	writable, err := selector.NewSet(g.Write)
	if err != nil {
		return nil, err
	}
	if !readable.HasAll() {
		c.Readable = readable
	}
	if !writable.HasAll() {
		c.Writable = scopeOf(writable)
	}
	return c, nil
}

func scopeOf(set *selector.Set) series.Scope {
	return func(key []byte) series.Names {
		if set.HasDevice(unsafe.String(unsafe.SliceData(key), len(key))) { // it keeps none of it
			return nil
		}
		device := string(key)
		return func(name []byte) bool { return set.Has(series.Series{Name: string(name), Device: device}) }
	}
}

type callerKey struct{}

// With returns a context for a caller's request.
func With(ctx context.Context, c *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// Unlimited may do anything. It stands for all clients of a node with no tokens, and for a node's own work.
var Unlimited = &Caller{Name: "(no token)", Reads: true, Writes: true, IsAdmin: true}

// Nobody is the caller of a route that needs no token. It can read and write no series.
var Nobody = &Caller{Readable: new(selector.Set), Writable: scopeOf(new(selector.Set))}

// ErrNoCaller is a bug of the code that made a context. A node's own work names Unlimited.
var ErrNoCaller = errors.New("the request has no caller")

// From returns the caller of a request.
func From(ctx context.Context) (*Caller, error) {
	if c, _ := ctx.Value(callerKey{}).(*Caller); c != nil {
		return c, nil
	}
	return nil, ErrNoCaller
}

// NameIn returns the name of a request's caller, for a log.
func NameIn(ctx context.Context) string {
	c, err := From(ctx)
	if err != nil {
		return "(unknown)"
	}
	return c.Name
}
