package accounts

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
)

// A node trusts its copy of the grants for one lease from when it last asked the control group whether any had been revoked.
// A revocation waits out that lease. So checking a token takes no call, and a node that is cut off or was paused takes none that is gone.
const (
	lease      = registry.Lease
	renewEvery = lease / 4
	// A node renews only while it has lately been asked. It also reads the grants now and then, for a revocation that was cut short.
	renewFor, readEvery = time.Hour, time.Minute
	refreshLimit        = 4 * time.Second
)

const (
	tokenPrefix = "slt_"
	tokenKey    = "token/"
	groupKey    = "group/"
)

// ErrUnsure says that only Keyring.Await can tell.
var ErrUnsure = errors.New("the node must ask about the token")

// errSuspended is no 401, at which a sender would drop its points.
var errSuspended = cluster.Errorf(cluster.Unavailable, "the token is suspended, as an override may have lost its revocation: "+
	"with a node's own admin token, check `shardline token list`, and run `shardline token resume`")

type hash = [sha256.Size]byte

// Keyring is a node's copy of the grants. A stored grant is its token's hash, which is zero for a group, and then its JSON.
type Keyring struct {
	rt       sched.Runtime
	registry Registry
	provider *Provider // or nil
	asked    atomic.Bool

	// They are apart so that unknown tokens, which wait for the registry's group, hold up no lease.
	confirming, reading shared
	terms               *registry.Terms // of the copy, once it has been read; for confirming

	mu        sync.RWMutex
	table     registry.Table
	byHash    map[hash]*holder
	confirmed time.Duration // when the latest lease began
	wall      time.Time     // the same, as the other clock may stand still in a machine that is suspended
}

// holder is a token that is compiled at its first use.
type holder struct {
	value   []byte
	version uint64

	once    sync.Once
	caller  *access.Caller
	expires time.Time
	err     error
}

func (h *holder) compile() {
	h.once.Do(func() {
		grant := grantOf(h.value)
		h.expires = grant.Expires
		if h.caller, h.err = grant.Caller(); h.err == nil {
			h.caller.Revocation = registry.Revocation(h.value).Key
		}
	})
}

// NewKeyring returns one that stays current while Run runs. The provider may be nil.
func NewKeyring(rt sched.Runtime, r Registry, provider *Provider) *Keyring {
	return &Keyring{rt: rt, registry: r, provider: provider, confirming: newShared(), reading: newShared(), byHash: map[hash]*holder{}}
}

// Knows reports whether a text has the form of a token that the Keyring checks.
func (k *Keyring) Knows(token string) bool {
	return IsNamed(token) || k.provider != nil && IsSigned(token)
}

// IsNamed reports whether a text has the form of a named token.
func IsNamed(token string) bool { return strings.HasPrefix(token, tokenPrefix) }

// Find returns a token's caller. It never waits.
func (k *Keyring) Find(token string) (*access.Caller, error) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	if !k.useLease() {
		return nil, ErrUnsure
	}
	return k.lookUp(token)
}

// useLease reports whether the lease holds, and has it renewed.
func (k *Keyring) useLease() bool {
	if !k.asked.Load() {
		k.asked.Store(true)
	}
	return k.rt.Now()-k.confirmed < lease && k.rt.Wall().Sub(k.wall) < lease
}

// Ticket stands for a named token, until any grant changes.
type Ticket struct {
	caller  *access.Caller
	digest  uint64
	version uint64
	expires time.Time
}

// Ticket returns one that gives nothing, unless the token is a named one that the copy has.
func (k *Keyring) Ticket(token string) Ticket {
	k.mu.RLock()
	defer k.mu.RUnlock()
	h := k.byHash[sha256.Sum256([]byte(token))]
	if h == nil {
		return Ticket{}
	}
	h.compile()
	return Ticket{h.caller, k.table.Digest(), h.version, h.expires}
}

// Redeem returns the caller that Find would, or nil if only Find can tell.
func (k *Keyring) Redeem(t *Ticket) *access.Caller {
	k.mu.RLock()
	defer k.mu.RUnlock()
	if !k.useLease() || t.digest != k.table.Digest() || t.version <= k.registry.SuspendedTo() || k.checkExpiry(t.expires) != nil {
		return nil
	}
	return t.caller
}

// Admit is Find, and then Await if need be.
func (k *Keyring) Admit(ctx context.Context, token string) (*access.Caller, error) {
	if caller, err := k.Find(token); !errors.Is(err, ErrUnsure) {
		return caller, err
	}
	return k.Await(ctx, token)
}

// WasValid reports whether the copy has a token, however old that copy is.
func (k *Keyring) WasValid(token string) bool {
	if !k.Knows(token) {
		return false
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	_, err := k.lookUp(token)
	return err == nil
}

// Await is Find for a token about which that is unsure.
func (k *Keyring) Await(ctx context.Context, token string) (*access.Caller, error) {
	look, unknown := func() (*access.Caller, error) { return k.lookUp(token) }, false
	noScope := ErrUnknown
	if !IsNamed(token) {
		who, current := k.provider.remembered(token)
		if unknown = who == nil; !current {
			var err error
			if who, err = k.provider.verify(ctx, token); err != nil {
				return nil, err
			}
		}
		look = func() (*access.Caller, error) { return k.member(who) }
		noScope = k.provider.forbidden(who)
	}
	ctx, cancel := k.rt.WithTimeout(ctx, refreshLimit)
	defer cancel()
	k.mu.RLock()
	_, err := look()
	k.mu.RUnlock()
	unknown = unknown || errors.Is(err, ErrUnsure)
	if err = k.confirm(ctx); err == nil && unknown {
		err = k.read(ctx)
	}
	if err != nil {
		return nil, cluster.Errorf(cluster.Unavailable, "the token could not be checked: %v", err)
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	caller, err := look()
	if errors.Is(err, ErrUnsure) {
		return nil, noScope
	}
	return caller, err
}

func (k *Keyring) lookUp(token string) (*access.Caller, error) {
	if !IsNamed(token) {
		if who, current := k.provider.remembered(token); current {
			return k.member(who)
		}
		return nil, ErrUnsure
	}
	h := k.byHash[sha256.Sum256([]byte(token))]
	if h == nil {
		return nil, ErrUnsure
	}
	if h.version <= k.registry.SuspendedTo() {
		return nil, errSuspended
	}
	h.compile()
	return h.caller, errors.Join(h.err, k.checkExpiry(h.expires))
}

// ExpiredError comes with the caller that a token had.
type ExpiredError struct{ At time.Time }

func (e ExpiredError) Error() string {
	return fmt.Sprintf("%v: it expired at %s", ErrUnknown, e.At.UTC().Format(time.RFC3339))
}

func (ExpiredError) Unwrap() error { return ErrUnknown }

func (k *Keyring) checkExpiry(expires time.Time) error {
	if !expires.IsZero() && !k.rt.Wall().Before(expires) {
		return ExpiredError{expires}
	}
	return nil
}

// member gives someone whom the provider has identified the scopes of all their groups.
func (k *Keyring) member(who *identity) (*access.Caller, error) {
	if upTo := k.registry.SuspendedTo(); upTo != 0 && IsSuspended(oldestOfGroups(&k.table, who.groups), upTo) {
		return nil, errSuspended
	}
	if known := who.scoped.Load(); known != nil && known.digest == k.table.Digest() {
		return known.caller, k.checkExpiry(who.expires)
	}
	all, groups := scopeOfGroups(&k.table, who.groups)
	all.Name = who.name
	if len(all.Read)+len(all.Write) == 0 && !all.Admin {
		return nil, ErrUnsure
	}
	caller, err := all.Caller()
	if err != nil {
		return nil, fmt.Errorf("%w: the scopes of your groups are too large together: %w", ErrForbidden, err)
	}
	caller.Groups, caller.Member = groups, access.MemberOf(caller)
	who.scoped.Store(&scoped{caller, k.table.Digest()})
	return caller, k.checkExpiry(who.expires)
}

// grantOf allows nothing for an empty value.
func grantOf(value []byte) (g access.Grant) {
	_ = json.Unmarshal(value[min(len(value), sha256.Size):], &g)
	return g
}

// confirm returns once the copy has every revocation that had been announced before the call.
func (k *Keyring) confirm(ctx context.Context) error {
	return k.confirming.do(ctx, k.rt, func() error {
		began, wall := k.rt.Now(), k.rt.Wall().Round(0)
		terms, err := k.registry.Terms(ctx)
		if err == nil && (k.terms == nil || terms != *k.terms) {
			err = k.read(ctx)
		}
		if err == nil {
			k.mu.Lock()
			defer k.mu.Unlock()
			k.terms, k.confirmed, k.wall = &terms, began, wall
		}
		return err
	})
}

// read returns once the copy has every change that had ended before the call.
func (k *Keyring) read(ctx context.Context) error {
	return k.reading.do(ctx, k.rt, func() error { return follow(ctx, k.registry, registry.Grants, k) })
}

// Run renews the lease until ctx ends.
func (k *Keyring) Run(ctx context.Context) {
	attempt := func(step func(context.Context) error) {
		ctx, cancel := k.rt.WithTimeout(ctx, readEvery)
		defer cancel()
		_ = step(ctx) // requests then ask for themselves, and report it
	}
	var until, readAt time.Duration
	for sched.Sleep(ctx, k.rt, sched.Beat(k.rt, renewEvery)) == nil {
		now := k.rt.Now()
		if k.asked.Swap(false) {
			until = now + renewFor
		}
		if now >= until {
			continue
		}
		if attempt(k.confirm); now >= readAt+readEvery {
			readAt = now
			k.rt.Go(func() { attempt(k.read) })
		}
	}
}

func (k *Keyring) position() (latest, digest uint64) { return k.table.Latest(), k.table.Digest() }

func (k *Keyring) take(items []registry.Item, anew bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if anew {
		k.table, k.byHash = registry.Table{}, map[hash]*holder{}
	}
	for _, it := range items {
		if old := k.table.Get(it.Key).Value; len(old) > sha256.Size {
			delete(k.byHash, hash(old))
		}
		if k.table.Set(it); len(it.Value) > sha256.Size && strings.HasPrefix(it.Key, tokenKey) {
			k.byHash[hash(it.Value)] = &holder{value: it.Value, version: it.Version}
		}
	}
}
