package overload

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api"
	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/sim"
)

func (r *rig) requireTokens(p *sim.Process) *accounts.Keyring {
	s := r.running[p]
	keys := accounts.NewKeyring(p, s.Leaders, nil)
	s.guard.SetTokens(api.Tokens{Admin: []string{"secret"}})
	s.guard.UseKeyring(keys)
	p.Go(func() { keys.Run(context.Background()) })
	return keys
}

// useNamedToken has all requests from now on carry a token that only the cluster can vouch for.
func (r *rig) useNamedToken() {
	for _, m := range r.Machines[1:] {
		r.requireTokens(m.Process)
	}
	p, err := r.Machines[0].Process, context.DeadlineExceeded
	p.Do(time.Minute, func() {
		r.token, err = r.requireTokens(p).Create(context.Background(), &access.Grant{Name: "wall", Read: []string{`{_measurement="m"}`}})
	})
	r.Must(err)
}

// The dashboards wait out the outage in the check of their token, and then reach the limiter all at once.
func TestABacklogBehindATokenCheckIsNoFlood(t *testing.T) {
	t.Parallel()
	onSeeds(t, 3, 3, func(r *rig) error {
		r.loadHistory()
		r.useNamedToken()
		r.gateways = r.gateways[:1]
		for _, c := range r.cores {
			c.Slowness = 700
		}
		rate := 0.6 * r.capacity(30, r.dashboard)
		r.Sleep(5 * time.Second)
		r.Must(r.send(2*time.Second, rate, r.dashboard).failures())
		for _, m := range r.Machines[1:] {
			m.Kill()
		}
		r.Sleep(registry.Lease)
		r.World.Main().Go(func() {
			r.Sleep(3 * time.Second)
			for _, m := range r.Machines {
				m.Start()
			}
		})
		return r.send(10*time.Second, rate, r.dashboard).wantNone("were refused as overloaded", outcome.overloaded)
	})
}
