package archive

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

// A backup counts on objects that no catalogue lists yet, so it must not run beside a sweep. Each first stores a
// lease, and then looks for the other's: of two that begin together, at least one sees the other.
//
// A lease that is not renewed is deleted by whoever it is in the way of, who then looks again. Its owner renews
// by storing the next key and only then checking for the last one. So either the other sees the new key, or the owner
// finds that it has lost its lease, and fails. Clocks decide only when that is tried.

const leaseDir = "leases"

// A lease lapses LeaseLife after its last renewal.
const (
	LeaseLife  = 2 * time.Minute
	RenewEvery = 10 * time.Second
)

// Kind is what a lease is for.
type Kind string

// Many may use a store at once, but none beside a sweep.
const (
	Use   Kind = "use"
	Sweep Kind = "sweep"
)

// Lease is a claim on a store. Its methods may be called concurrently.
type Lease struct {
	store store.Store
	rt    sched.Runtime
	name  string
	turn  sched.Semaphore // guards the rest
	count int
	ended bool
}

var errLeaseLost = cluster.Errorf(cluster.Unavailable, "the lease on the store was not renewed in time, and another has taken over")

// TakeLease stores a lease. id is of the backup that is being made, if any.
func TakeLease(ctx context.Context, in store.Store, rt sched.Runtime, kind Kind, id string) (*Lease, error) {
	l := &Lease{store: in, rt: rt, name: fmt.Sprintf("%s/%s-%s-%016x", leaseDir, kind, id, rt.Rand()), turn: sched.NewSemaphore(1)}
	return l, l.put(ctx, 0)
}

func (l *Lease) key(count int) string { return fmt.Sprintf("%s-%09d", l.name, count) }

func (l *Lease) put(ctx context.Context, count int) error {
	return Put(ctx, l.store, l.key(count), nil) // an empty object fits on a full disk
}

// Name begins the key of the lease, which changes when it is renewed.
func (l *Lease) Name() string { return l.name }

// Sees reports whether a store has a key that begins with a name.
func Sees(ctx context.Context, in store.Store, name string) (bool, error) {
	named := func(o store.Object) bool { return strings.HasPrefix(o.Key, name) }
	objects, err := listTwice(ctx, in, path.Dir(name))
	if err == nil && path.Dir(name) == catalogueDir && !slices.ContainsFunc(objects, named) {
		objects, err = listBackups(ctx, in)
	}
	return slices.ContainsFunc(objects, named), err
}

// Renew succeeds only if the lease has been held all along.
func (l *Lease) Renew(ctx context.Context) error {
	if err := l.turn.Acquire(ctx, l.rt); err != nil {
		return err
	}
	defer l.turn.Release()
	if l.ended {
		return errLeaseLost
	}
	if err := l.put(ctx, l.count+1); err != nil {
		return err
	}
	held, err := Sees(ctx, l.store, l.key(l.count))
	if err != nil {
		return err
	}
	l.ended = !held
	if l.ended {
		return errLeaseLost
	}
	l.count++
	_ = l.store.Delete(ctx, l.key(l.count-1)) // or it lapses
	return nil
}

// Keep renews the lease until ctx ends or the lease is lost, and returns why.
func (l *Lease) Keep(ctx context.Context) error {
	for sched.Sleep(ctx, l.rt, RenewEvery) == nil {
		limited, cancel := l.rt.WithTimeout(ctx, LeaseLife/4)
		err := l.Renew(limited)
		cancel()
		if Lost(err) {
			return err
		}
	}
	return ctx.Err()
}

// Lost reports whether Renew has found the lease gone for good.
func Lost(err error) bool { return err == error(errLeaseLost) } //nolint:errorlint // it is never wrapped

// Release gives the lease up. If that fails, it lapses.
func (l *Lease) Release() {
	ctx, cancel := l.rt.WithTimeout(context.Background(), RenewEvery)
	defer cancel()
	if l.turn.Acquire(ctx, l.rt) == nil {
		defer l.turn.Release()
		l.ended = true
		_ = l.store.Delete(ctx, l.key(l.count), l.key(l.count+1))
	}
}

// Rivals reports whether a lease of the kind is held, once it has deleted those that have lapsed.
func (l *Lease) Rivals(ctx context.Context, kind Kind) (bool, error) {
	for {
		leases, err := listTwice(ctx, l.store, leaseDir)
		if err != nil {
			return false, err
		}
		if !slices.ContainsFunc(leases, func(o store.Object) bool { return strings.HasPrefix(o.Key, l.name) }) {
			return false, unlisted(l.name)
		}
		var (
			now    time.Time // by the store's clock
			lapsed []string
		)
		for _, o := range leases {
			if strings.HasPrefix(o.Key, l.name) && o.Modified.After(now) {
				now = o.Modified
			}
		}
		leases = slices.DeleteFunc(leases, func(o store.Object) bool { return !strings.HasPrefix(o.Key, fmt.Sprintf("%s/%s-", leaseDir, kind)) })
		for _, o := range leases {
			if !o.Modified.IsZero() && now.Sub(o.Modified) > LeaseLife {
				lapsed = append(lapsed, o.Key)
			}
		}
		if len(lapsed) == 0 {
			return len(leases) > 0, nil
		}
		if err := l.store.Delete(ctx, lapsed...); err != nil {
			return false, err
		}
	}
}

const usePrefix = leaseDir + "/" + string(Use) + "-"

// uses reports whether a lease is for making or reading a backup.
func uses(lease store.Object, id string) bool { return strings.HasPrefix(lease.Key, usePrefix+id+"-") }

// usedBy returns the backups that leases are for.
func usedBy(leases []store.Object) (ids []string) {
	for _, o := range leases {
		if rest, ok := strings.CutPrefix(o.Key, usePrefix); ok && len(rest) > idLength && validID.MatchString(rest[:idLength]) {
			ids = append(ids, rest[:idLength])
		}
	}
	return ids
}

func inUse(leases []store.Object, id string) bool {
	return slices.ContainsFunc(leases, func(o store.Object) bool { return uses(o, id) })
}

// Evict ends the lease of a backup whose node has failed. If that node lives, its backup fails.
func Evict(ctx context.Context, in store.Store, id string) error {
	leases, err := in.List(ctx, leaseDir)
	for _, o := range leases {
		if err == nil && validID.MatchString(id) && uses(o, id) {
			err = in.Delete(ctx, o.Key)
		}
	}
	return err
}
