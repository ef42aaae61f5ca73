package promises

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// tokenRig has named tokens, and knows the replicas of the registry's group.
type tokenRig struct {
	*rig
	heir   *sim.Machine
	lost   []*sim.Machine
	tokens map[string]string
}

func withTokens(t *testing.T, seeds int, nodes []int, main func(r *tokenRig, seed uint64)) {
	sim.Seeds(t, seeds, func(seed uint64) sim.Result {
		size := shape{nodes: nodes[seed%uint64(len(nodes))], groups: 1, windows: 1, deadAfter: 5 * time.Minute}
		return simulateShape(seed&^growing, func(*sim.World) shape { return size }, func(r *rig) {
			r.Await(recoveryLimit, r.settled)
			var replicas []*sim.Machine
			for _, id := range r.topology().Groups[registry.Group].Replicas {
				replicas = append(replicas, r.Machines[slices.IndexFunc(r.Machines, func(m *sim.Machine) bool { return m.ID == id })])
			}
			main(&tokenRig{r, replicas[0], replicas[1:], map[string]string{}}, seed)
		})
	})
}

func (r *tokenRig) create(name string) {
	r.Must(r.withKeyring(r.heir, func(ctx context.Context, keys *accounts.Keyring) (err error) {
		r.tokens[name], err = keys.Create(ctx, &access.Grant{Name: name, Read: []string{"{}"}, Write: []string{"{}"}})
		return err
	}))
}

func (r *tokenRig) admit(m *sim.Machine, name string) (caller *access.Caller, _ error) {
	err := r.withKeyring(m, func(ctx context.Context, keys *accounts.Keyring) (err error) {
		caller, err = keys.Admit(ctx, r.tokens[name])
		return err
	})
	return caller, err
}

func (r *tokenRig) revoke(m *sim.Machine, name string) {
	r.Must(r.withKeyring(m, func(ctx context.Context, keys *accounts.Keyring) error { return keys.Revoke(ctx, name) }))
}

func (r *tokenRig) resume() {
	r.Must(r.withKeyring(r.heir, func(ctx context.Context, keys *accounts.Keyring) error { return keys.Resume(ctx) }))
}

// revokeBehindTheHeir leaves the revocation only on the nodes that it then stops.
func (r *tokenRig) revokeBehindTheHeir(name string, stop func(*sim.Machine)) {
	r.Sleep(5 * time.Second)
	r.heir.Isolate()
	r.Sleep(10 * time.Second)
	r.revoke(r.lost[0], name)
	for _, m := range r.lost {
		stop(m)
	}
	r.Network.Heal()
}

func (r *tokenRig) overrideTheLost() {
	r.Await(recoveryLimit, func() error {
		_, err := r.override(r.heir, r.lost...)
		return err
	})
}

func (r *tokenRig) applyAs(caller *access.Caller, file string) {
	r.surely(func(ctx context.Context, n *node.Node) error {
		_, err := n.Rules.Apply(access.With(ctx, caller), &rule.Application{File: file})
		return err
	})
}

func (r *tokenRig) applyWith(name, file string) {
	caller, err := r.admit(r.heir, name)
	r.Must(err)
	r.applyAs(caller, file)
}

// reasons returns why each rule does not run.
func (r *tokenRig) reasons() map[string]string {
	all := map[string]string{}
	r.surely(func(ctx context.Context, n *node.Node) error {
		rules, err := n.Rules.List(ctx)
		for _, status := range rules {
			all[status.Name] = status.Reason
		}
		return err
	})
	return all
}

func hourlyRuleOf(name, function string) string {
	return strings.NewReplacer("hourly", name, "sum", function).Replace(hourlyRule)
}

func TestTheRulesOfSuspendedTokensWaitWithTheirPoints(t *testing.T) {
	t.Parallel()
	withTokens(t, 2, []int{3, 5}, func(r *tokenRig, _ uint64) {
		r.create("contractor")
		r.create("gateway")
		r.Must(r.withKeyring(r.heir, func(ctx context.Context, keys *accounts.Keyring) error {
			return keys.SetGroup(ctx, &access.Grant{Name: "staff", Admin: true})
		}))
		member, err := (&access.Grant{Name: "sso:ann", Admin: true}).Caller()
		r.Must(err)
		member.Groups = map[string]string{"staff": "revoked/never"}
		r.applyWith("contractor", hourlyRuleOf("revoked", "max"))
		r.applyWith("gateway", hourlyRuleOf("kept", "sum"))
		r.applyAs(member, hourlyRuleOf("members", "min"))
		r.applyRules(hourlyRuleOf("operators", "mean"))
		r.revokeBehindTheHeir("contractor", (*sim.Machine).Retire)
		r.overrideTheLost()

		at := sim.Epoch.Add(-2 * time.Hour).UnixNano()
		stored := map[int64]float64{at: 7}
		r.put("a", 0, at, 0, 7)
		r.create("new")
		r.applyWith("new", hourlyRuleOf("later", "last"))
		r.Await(2*time.Minute, func() error { return errors.Join(r.hasPoints("a_mean", stored)(), r.hasPoints("a_last", stored)()) })
		r.keepPlant(time.Hour)
		r.passDays(8)
		r.Must(r.hasPoints("a", stored)())
		r.Must(r.hasPoints("a_max", nil)())
		r.Must(r.hasPoints("a_sum", nil)())
		r.Must(r.hasPoints("a_min", nil)())
		for name, reason := range r.reasons() {
			if strings.Contains(reason, "token resume") == (name == "operators" || name == "later") {
				r.World.Failf("the rule %s gives the reason %q", name, reason)
			}
		}

		r.revoke(r.heir, "contractor")
		r.resume()
		r.Await(time.Minute, func() error { return errors.Join(r.hasPoints("a_sum", stored)(), r.hasPoints("a_min", stored)()) })
		r.Must(r.hasPoints("a_max", nil)())
		if reason := r.reasons()["revoked"]; !strings.Contains(reason, "was revoked") {
			r.World.Failf("once its token is revoked again, a rule gives the reason %q", reason)
		}
	})
}

// cutOverrideShort has the heir hang until the override has timed out, just as the registry's group restarts from it. The control
// group never hears of that.
func (r *tokenRig) cutOverrideShort() {
	host := r.nodes[r.heir.Process].Host
	wait := r.aside(func() { _, _ = r.override(r.heir, r.lost...) })
	r.awaitLeap()
	for !cluster.Leapt(0, host.Status(registry.Group).Applied) {
		r.Sleep(10 * time.Microsecond)
	}
	if cluster.Leapt(0, host.Status(cluster.ControlGroup).Term) {
		r.World.Failf("the override has reached the control group")
	}
	r.heir.Process.Pause()
	r.Sleep(time.Minute)
	r.heir.Process.Resume()
	wait()
	r.Sleep(r.World.Between(0, 3*time.Second))
}

func (r *tokenRig) requireSuspension() {
	for _, m := range r.InService() {
		r.every(50*time.Millisecond, func() {
			if _, err := r.admit(m, "contractor"); err == nil {
				r.World.Failf("the token works again on node %d", m.ID)
			}
		})
	}
	r.Await(time.Minute, func() error {
		if _, err := r.admit(r.heir, "gateway"); err == nil || !strings.Contains(err.Error(), "token resume") {
			return errors.Join(errors.New("the other token is not suspended"), err)
		}
		return nil
	})
	r.Sleep(10 * time.Second)
	r.stopClients()
	r.revoke(r.heir, "contractor")
	r.resume()
	_, err := r.admit(r.heir, "gateway")
	r.Must(err)
}

func TestARevokedTokenStaysOutWhenAnOverrideIsCutShort(t *testing.T) {
	t.Parallel()
	withTokens(t, 8, []int{3}, func(r *tokenRig, seed uint64) {
		r.create("contractor")
		r.create("gateway")
		stop, wake := (*sim.Machine).Kill, (*sim.Machine).Start
		if seed%2 == 0 {
			stop, wake = func(m *sim.Machine) { m.Process.Pause() }, func(m *sim.Machine) { m.Process.Resume() }
		}
		r.revokeBehindTheHeir("contractor", stop)
		if r.cutOverrideShort(); seed/2%2 == 0 {
			r.heir.Kill()
			r.heir.Start()
		}
		for _, m := range r.lost {
			wake(m)
		}
		r.requireSuspension()
	})
}

// No cut has come to the heir's log when its group is stuck again, and restarts with the control group's consent.
func TestAReignHidesNoOverrideThatWasCutShort(t *testing.T) {
	t.Parallel()
	withTokens(t, 2, []int{5}, func(r *tokenRig, _ uint64) {
		r.create("contractor")
		r.create("gateway")
		r.revokeBehindTheHeir("contractor", (*sim.Machine).Kill)
		for _, m := range r.Machines {
			if m != r.heir && !slices.Contains(r.lost, m) {
				m.Kill()
				r.lost = append(r.lost, m)
			}
		}
		r.cutOverrideShort()
		for _, m := range r.lost {
			m.Start()
		}
		r.Await(time.Minute, func() error {
			if s := r.nodes[r.heir.Process].Host.Status(registry.Group); len(s.Voters) < cluster.Copies {
				return errors.New("the group lacks voters")
			}
			return nil
		})
		if cluster.Leapt(0, r.nodes[r.heir.Process].Control.KnownCut()[registry.Group]) {
			r.World.Failf("a cut has come first")
		}
		r.lost[0].Retire()
		r.heir.Kill()
		r.heir.Start()
		r.Await(time.Minute, func() error {
			if r.topology().Reign(registry.Group).Term == 0 {
				return errors.New("no reign has begun")
			}
			return nil
		})
		r.requireSuspension()
	})
}

func (r *tokenRig) requireSuspended(name string, want bool) {
	_, err := r.admit(r.heir, name)
	if want != (err != nil && strings.Contains(err.Error(), "token resume")) || !want && err != nil {
		r.World.Failf("the token %s gets %v", name, err)
	}
	problems := r.problems(r.heir)
	if want != slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, "token resume") }) {
		r.World.Failf("the problems are %q", problems)
	}
}

func TestABackupKeepsTokensSuspended(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		var past storeHistory
		tokens := map[string]string{}
		made := simulateShape(seed, oneNodeOfTwoGroups, func(r *rig) {
			source := &tokenRig{rig: r, heir: r.Any(), tokens: tokens}
			r.put("a", 0, r.wall(), 0, 1)
			source.create("contractor")
			source.create("gateway")
			r.surely(func(ctx context.Context, n *node.Node) error {
				return n.Control.Edit(ctx, func(t *cluster.Topology) error { registry.SuspendGrants(t, n.Control.KnownCut()); return nil })
			})
			past.backUp(r, false)
			source.revoke(source.heir, "contractor")
			source.resume()
			past.backUp(r, false)
		})
		if made.Err != nil {
			return made
		}
		return simulate(seed+1<<20, []int{3}, func(r *rig) {
			site := &tokenRig{rig: r, heir: r.Any(), tokens: tokens}
			isSettled := func(id string) func() error {
				return func() error {
					if sb := r.topology().Standby; sb == nil || sb.Shown.Backup != id || !sb.Settled {
						return errors.New("the standby has yet to settle")
					}
					return nil
				}
			}
			r.Sleep(time.Minute)
			if r.putStore(past[0].files); seed%2 == 0 {
				_, err := r.act(backups.Request{Action: backups.Restore, Tokens: true}, recoveryLimit, ignoreProgress)
				r.Must(err)
				site.requireSuspended("contractor", true)
				site.create("new")
				_, err = site.admit(site.heir, "new")
				r.Must(err)
				site.resume()
			} else {
				(&secondSite{rig: r}).order(admin.StandbyChange{From: backupPlace.URL, Tokens: true})
				r.Await(recoveryLimit, isSettled(past[0].made.ID))
				site.requireSuspended("contractor", true)
				r.putStore(past[1].files)
				r.Await(recoveryLimit, isSettled(past[1].made.ID))
				if _, err := site.admit(site.heir, "contractor"); !errors.Is(err, accounts.ErrUnknown) {
					r.World.Failf("the revoked token gets %v", err)
				}
			}
			site.requireSuspended("gateway", false)
		})
	})
}
