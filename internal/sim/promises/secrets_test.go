package promises

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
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
	withTokens(t, 4, []int{3, 5}, func(r *tokenRig, _ uint64) {
		r.create("contractor")
		r.create("gateway")
		r.revokeBehindTheHeir("contractor", (*sim.Machine).Retire)
		r.Await(recoveryLimit, func() error {
			return r.on(r.heir, time.Minute, func(ctx context.Context, n *node.Node) error {
				result, err := n.Override(ctx, admin.Override{Lost: []string{member(r.lost[0].ID).Name, member(r.lost[1].ID).Name}})
				if err == nil && !result.TokensSuspended {
					r.World.Failf("the override does not say that tokens are suspended")
				}
				return err
			})
		})
		r.Sleep(30 * time.Second)
		if _, err := r.admit(r.heir, "contractor"); err == nil {
			r.World.Failf("the token works again")
		}
		if _, err := r.admit(r.heir, "gateway"); !cluster.Is(err, cluster.Unavailable) || !strings.Contains(err.Error(), "token resume") {
			r.World.Failf("a token from before the override gets %v", err)
		}
		r.create("new")
		_, err := r.admit(r.heir, "new")
		r.Must(err)
		r.revoke(r.heir, "contractor")
		r.resume()
		_, err = r.admit(r.heir, "gateway")
		r.Must(err)
		if _, err := r.admit(r.heir, "contractor"); !errors.Is(err, accounts.ErrUnknown) {
			r.World.Failf("once it is revoked again, it gets %v", err)
		}
	})
}
