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
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// withKeyring gives f a new one, which has yet to ask the cluster.
func (r *rig) withKeyring(m *sim.Machine, f func(context.Context, *accounts.Keyring) error) error {
	return r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
		keys := accounts.NewKeyring(m.Process, n.Leaders, nil)
		m.Process.Go(func() { keys.Run(ctx) })
		return f(ctx, keys)
	})
}

// Of five nodes, the control group keeps its majority, and only the registry's group is restarted.
func TestARevokedTokenStaysRevokedAfterAnOverride(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		size := shape{nodes: 3 + 2*int(seed%2), groups: 1, windows: 1}
		return simulateShape(seed&^growing, func(*sim.World) shape { return size }, (*rig).loseARevocation)
	})
}

func (r *rig) loseARevocation() {
	r.Await(recoveryLimit, r.settled)
	var replicas []*sim.Machine
	for _, id := range r.nodes[r.Machines[0].Process].Control.Topology().Groups[registry.Group].Replicas {
		replicas = append(replicas, r.Machines[slices.IndexFunc(r.Machines, func(m *sim.Machine) bool { return m.ID == id })])
	}
	heir, lost, tokens := replicas[0], replicas[1:], map[string]string{}
	create := func(name string) {
		r.Must(r.withKeyring(heir, func(ctx context.Context, keys *accounts.Keyring) (err error) {
			tokens[name], err = keys.Create(ctx, &access.Grant{Name: name, Read: []string{"{}"}})
			return err
		}))
	}
	admit := func(m *sim.Machine, name string) error {
		return r.withKeyring(m, func(ctx context.Context, keys *accounts.Keyring) error {
			_, err := keys.Admit(ctx, tokens[name])
			return err
		})
	}
	revoke := func(ctx context.Context, keys *accounts.Keyring) error { return keys.Revoke(ctx, "contractor") }
	create("contractor")
	create("gateway")
	r.Sleep(5 * time.Second)
	heir.Isolate()
	r.Sleep(10 * time.Second)
	r.Must(r.withKeyring(lost[0], revoke))
	for _, m := range lost {
		m.Retire()
	}
	r.Network.Heal()
	r.Await(recoveryLimit, func() error {
		return r.on(heir, time.Minute, func(ctx context.Context, n *node.Node) error {
			result, err := n.Override(ctx, admin.Override{Lost: []string{member(lost[0].ID).Name, member(lost[1].ID).Name}})
			if err == nil && !result.TokensSuspended {
				r.World.Failf("the override does not say that tokens are suspended")
			}
			return err
		})
	})
	r.Sleep(30 * time.Second)
	if admit(heir, "contractor") == nil {
		r.World.Failf("the token works again")
	}
	if err := admit(heir, "gateway"); !cluster.Is(err, cluster.Unavailable) || !strings.Contains(err.Error(), "token resume") {
		r.World.Failf("a token from before the override gets %v", err)
	}
	create("new")
	r.Must(admit(heir, "new"))
	r.Must(r.withKeyring(heir, revoke))
	r.Must(r.withKeyring(heir, func(ctx context.Context, keys *accounts.Keyring) error { return keys.Resume(ctx) }))
	r.Must(admit(heir, "gateway"))
	if err := admit(heir, "contractor"); !errors.Is(err, accounts.ErrUnknown) {
		r.World.Failf("once it is revoked again, it gets %v", err)
	}
}
