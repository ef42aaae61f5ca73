package accounts

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/series"
)

// tables stands for the cluster.
type tables struct {
	mu                 sync.Mutex
	spaces             [registry.Spaces]registry.Table
	index, revocations uint64
	suspended          uint64
}

// link is one node's way to it.
type link struct {
	*tables
	noControl, noGroup bool
}

var errCutOff = errors.New("cut off")

func (l *link) cut(control, group bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.noControl, l.noGroup = control, group
}

func (l *link) call(needsGroup bool, f func()) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.noControl || needsGroup && l.noGroup {
		return errCutOff
	}
	f()
	return nil
}

func (l *link) Put(_ context.Context, p *registry.Put) (out *registry.Outcome, err error) {
	err = l.call(true, func() { l.index++; out = new(l.spaces[p.Space].Apply(p, l.index)) })
	return out, err
}

func (l *link) Scan(_ context.Context, space registry.Space, after uint64) (page *registry.Page, err error) {
	err = l.call(true, func() { page = l.spaces[space].Page(after) })
	return page, err
}

func (l *link) Terms(context.Context) (terms registry.Terms, err error) {
	err = l.call(false, func() { terms = registry.Terms{Revocations: l.revocations, SuspendedTo: l.suspended} })
	return terms, err
}

func (l *link) SuspendedTo() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.suspended
}

func (l *link) ResumeGrants(context.Context) error {
	return l.call(false, func() { l.suspended = 0 })
}

func (l *link) AnnounceRevocation(context.Context) error {
	return l.call(false, func() { l.revocations++ })
}

// bubbled is sched.Real on the clock of package synctest.
type bubbled struct{ sched.Runtime }

func (bubbled) Now() time.Duration { return time.Since(time.Unix(9e8, 0)) }

var fakeTime = bubbled{sched.Real}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func admit(ctx context.Context, k *Keyring, token string) (*access.Caller, error) {
	if c, err := k.Find(token); !errors.Is(err, ErrUnsure) {
		return c, err
	}
	return k.Await(ctx, token)
}

// twoNodes returns an operator's node, and another that has used a token.
func twoNodes(t *testing.T) (operator, other *Keyring, its *link, token string) {
	t.Helper()
	its = &link{tables: new(tables)}
	operator, other = NewKeyring(fakeTime, &link{tables: its.tables}, nil), NewKeyring(fakeTime, its, nil)
	go other.Run(t.Context())
	token = must(operator.Create(t.Context(), &access.Grant{Name: "ann", Admin: true}))
	must(admit(t.Context(), other, token))
	return operator, other, its, token
}

func TestANodeThatIsCutOffTakesNoRevokedToken(t *testing.T) {
	for cut := range 4 {
		synctest.Test(t, func(t *testing.T) {
			operator, other, its, token := twoNodes(t)
			its.cut(cut&1 != 0, cut&2 != 0)
			if err := operator.Revoke(t.Context(), "ann"); err != nil {
				t.Fatal(err)
			}
			if _, err := admit(t.Context(), other, token); err == nil || errors.Is(err, ErrUnknown) != (cut == 0) {
				t.Errorf("cut %d: got %v", cut, err)
			}
			its.cut(false, false)
			if _, err := admit(t.Context(), other, token); !errors.Is(err, ErrUnknown) {
				t.Errorf("after cut %d: got %v", cut, err)
			}
		})
	}
}

// suspend does what an override does.
func (l *link) suspend() {
	_ = l.call(false, func() { l.suspended = l.index })
}

func TestASuspendedTokenAndItsTicketAllowNothingUntilTheyAreResumed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		operator, other, its, token := twoNodes(t)
		ticket := other.Ticket(token)
		its.suspend()
		time.Sleep(registry.RevocationTime)
		if _, err := admit(t.Context(), other, token); !errors.Is(err, errSuspended) || other.Redeem(&ticket) != nil || other.WasValid(token) {
			t.Errorf("got %v, and the ticket gives %v", err, other.Redeem(&ticket))
		}
		if !must(operator.List(t.Context())).Suspended {
			t.Error("the list does not say so")
		}
		if err := operator.Resume(t.Context()); err != nil || other.Redeem(&ticket) == nil || must(operator.List(t.Context())).Suspended {
			t.Errorf("it has not been resumed: %v", err)
		}
	})
}

func TestAKnownTokenNeedsNoCallAndOutlastsTheRegistrysGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, other, its, token := twoNodes(t)
		its.cut(false, true)
		for range 1000 {
			time.Sleep(333 * time.Millisecond)
			if _, err := other.Find(token); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestARevocationThatWasCutShortTakesEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, other, its, token := twoNodes(t)
		time.Sleep(time.Second)
		must(its.Put(t.Context(), registry.NewPut(registry.Grants, registry.Change{Key: tokenKey + "ann"})))
		time.Sleep(readEvery + time.Second)
		if _, err := other.Find(token); err == nil {
			t.Error("the token still works")
		}
	})
}

func TestACopyOfALostHistoryIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		operator, other, its, lost := twoNodes(t)
		_ = its.call(false, func() { its.spaces[registry.Grants], its.index = registry.Table{}, 0 })
		must(admit(t.Context(), other, must(operator.Create(t.Context(), &access.Grant{Name: "bob", Admin: true}))))
		if _, err := admit(t.Context(), other, lost); !errors.Is(err, ErrUnknown) {
			t.Errorf("got %v", err)
		}
	})
}

func TestEventsWaitForTheRegistry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trail, its := NewTrail(fakeTime), &link{tables: new(tables)}
		go trail.Use(its)(t.Context())
		its.cut(false, true)
		for i := range 600 {
			trail.Begin(t.Context(), "here", "delete", fmt.Sprint(i))(nil)
			time.Sleep(time.Millisecond)
		}
		its.cut(false, false)
		time.Sleep(2 * retryEvery)
		events := must(ReadTrail(t.Context(), its))
		if len(events) != 600 || trail.Waiting() != 0 {
			t.Fatalf("%d events are stored, and %d wait", len(events), trail.Waiting())
		}
		for i, e := range events {
			if e.Detail != fmt.Sprint(i) || e.Outcome != "done" {
				t.Fatalf("event %d is %+v", i, e)
			}
		}
	})
}

// BenchmarkPost is what a token for each of 40,000 turbines adds to a post.
func BenchmarkPost(b *testing.B) {
	k := NewKeyring(sched.Real, &link{tables: new(tables)}, nil)
	go k.Run(b.Context())
	tokens, devices := make([]string, 40_000), make([][]byte, 40_000)
	for i := range tokens {
		name := fmt.Sprint("T", i)
		tokens[i] = must(k.Create(b.Context(), &access.Grant{Name: name, Write: []string{fmt.Sprintf("{turbine=%q}", name)}}))
		devices[i] = []byte(series.NewDevice(map[string]string{"_measurement": "scada", "site": "north", "turbine": name}))
	}
	for _, token := range tokens {
		must(admit(b.Context(), k, token))
	}
	for i := 0; b.Loop(); i = (i + 7919) % len(tokens) {
		if must(k.Find(tokens[i])).Writable(devices[i]) != nil {
			b.Fatal("the device is not in its scope")
		}
	}
}

// slowLink takes a second to each Put.
type slowLink struct{ *link }

func (l slowLink) Put(ctx context.Context, p *registry.Put) (*registry.Outcome, error) {
	time.Sleep(time.Second)
	return l.link.Put(ctx, p)
}

func TestSavesInFlightTogetherKeepToTheirOwnersRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 120_000
		to, view := slowLink{&link{tables: new(tables)}}, fmt.Appendf(nil, `"%*s"`, size, "")
		owners := []string{"ann", "bob"}
		var saves sync.WaitGroup
		for i := range 50 {
			saves.Go(func() {
				ctx := access.With(t.Context(), must((&access.Grant{Name: owners[i%2], Read: []string{"{}"}}).Caller()))
				if _, err := NewBoards(fakeTime, to).Save(ctx, fmt.Sprint(i), &Draft{Title: "t", View: view}); err != nil && !cluster.Is(err, cluster.BadRequest) {
					t.Error(err)
				}
			})
		}
		saves.Wait()
		for _, owner := range owners {
			if got := len(must(NewBoards(fakeTime, to).List(access.With(t.Context(), access.Unlimited), owner))); got != ownerBytes/size {
				t.Errorf("%s has %d boards, want %d", owner, got, ownerBytes/size)
			}
		}
	})
}

// pausedRegistry calls a function before each Put.
type pausedRegistry struct {
	Registry
	meanwhile func()
}

func (p pausedRegistry) Put(ctx context.Context, put *registry.Put) (*registry.Outcome, error) {
	p.meanwhile()
	return p.Registry.Put(ctx, put)
}

func TestALateRevocationSparesANewTokenOfItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		operator, _, its, _ := twoNodes(t)
		var next string
		late := NewKeyring(fakeTime, pausedRegistry{its, func() {
			if err := operator.Revoke(t.Context(), "ann"); err != nil {
				t.Error(err)
			}
			next = must(operator.Create(t.Context(), &access.Grant{Name: "ann", Admin: true}))
		}}, nil)
		if err := late.Revoke(t.Context(), "ann"); err != nil {
			t.Fatal(err)
		}
		if _, err := admit(t.Context(), operator, next); err != nil {
			t.Error(err)
		}
	})
}
