package promises

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/node"
)

func minutesIn(n int) int64 { return secondsIn(60 * n) }

func TestAnAlertWaitsAnHourForLatePoints(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		hot := slices.Repeat([]float64{9}, 16)
		for turbine, newest := range []int{-59, -30, -61} {
			r.put("a", turbine, minutesIn(newest-15), time.Minute, hot...)
		}
		r.put("a", 3, minutesIn(-39), time.Minute, hot[:10]...) // which lasts only with its hold
		r.put("a", 4, minutesIn(-45), time.Minute, append(hot, 0)...)
		r.applyRules(strings.Replace(hotRule, "for: 20s", "for: 10m, hold: 2m", 1))
		r.Await(20*time.Second, r.isFiring("hot P0", "hot P1"))

		r.put("a", 3, minutesIn(-29), 0, 9)
		r.put("a", 1, minutesIn(-20), 0, 9) // after a gap
		r.Await(10*time.Second, r.isFiring("hot P0", "hot P1", "hot P3"))
		r.Must(r.keepsFiring(170*time.Second - r.World.Now()))
		r.Await(20*time.Second, r.isFiring("hot P1", "hot P3"))
		r.put("a", 1, minutesIn(-10), 0, 0)
		r.Await(10*time.Second, r.isFiring("hot P3"))
		r.settlesAt(`hot{turbine="P1"}`, map[int64]float64{minutesIn(-45): 1, minutesIn(-28): 0})
		return r.hasAlerts(map[string]int64{"hot P3": minutesIn(-39)})()
	})
}

// The giver's repeats would end the next alert.
func TestACloseMovesWithItsDevice(t *testing.T) {
	t.Parallel()
	placed(t, 2, threeGroups, func(r *rig) {
		told := r.useAlertmanagers(1)
		r.moveAllTo(1)
		r.openAndClose(told)
		r.moveAllTo(2)
		r.Sleep(15 * time.Second)
		clear(told[0].endsAt)
		if r.Sleep(15 * time.Second); len(told[0].endsAt) == 0 {
			r.World.Failf("the close is not sent again")
		}
		r.put("a", 0, r.wall(), 0, 9)
		r.Await(time.Minute, r.isFiring("hot P0"))
		r.Must(r.keepsFiring(time.Minute))
	})
}

func TestACloseIsRepeatedForFiveMinutes(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		told := r.useAlertmanagers(1)
		r.openAndClose(told)
		closed, last := r.World.Now(), time.Duration(0)
		r.pager.relay = func([]byte) { last = r.World.Now() - closed }
		if r.Sleep(7 * time.Minute); last < 5*time.Minute-time.Second || last > 6*time.Minute {
			r.World.Failf("the last post came %v after the close", last)
		}
		return nil
	})
}

func TestARuleFromSingleSignOnStopsWithoutItsScope(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		setGroup := func(name string, read ...string) {
			r.Must(r.withKeyring(r.Any(), func(ctx context.Context, keys *accounts.Keyring) error {
				if len(read) == 0 {
					return keys.RemoveGroup(ctx, name)
				}
				return keys.SetGroup(ctx, &access.Grant{Name: name, Read: read})
			}))
			r.Sleep(5 * time.Second)
		}
		setGroup("north", `{turbine="P0"}`, `{turbine="P1"}`)
		setGroup("others", `{}`)
		caller, err := (&access.Grant{Name: "sso:ann", Read: []string{`{turbine="P0"}`, `{turbine="P1"}`}}).Caller()
		r.Must(err)
		caller.Groups = map[string]string{"north": "revoked/never"}
		r.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.Rules.Apply(access.With(ctx, caller), &rule.Application{File: `rules: [{name: hot, alert: {devices: '{turbine="P0"}', when: a > 5}}]`})
			return err
		})
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		for _, enough := range []string{`{turbine="P0"}`, `{turbine=~"P.*"}`} {
			setGroup("north", enough)
			r.Must(r.rulesAre(r.Any(), rule.OK)())
		}
		setGroup("north", `{turbine="P1"}`)
		r.put("a", 0, r.wall(), 0, 9)
		r.Sleep(10 * time.Second)
		r.Must(r.hasAlerts(map[string]int64{})())
		r.Must(r.ruleFails("sso:ann has lost")())
		setGroup("north", `{}`)
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		setGroup("north")
		return r.ruleFails("sso:ann has lost")()
	})
}

func TestARuleThatIsAppliedWithAnotherScopeIsReplaced(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		var changes []string
		for _, scope := range []string{`{turbine=~"P0|P1"}`, `{turbine=~"P0|P1"}`, `{turbine="P0"}`} {
			caller, err := (&access.Grant{Name: "sso:ann", Read: []string{scope}}).Caller()
			r.Must(err)
			r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
				applied, err := n.Rules.Apply(access.With(ctx, caller), &rule.Application{File: `rules: [{name: hot, alert: {devices: '{_measurement="plant"}', when: a > 5}}]`})
				if err == nil {
					changes = append(changes, applied[0].Change)
				}
				return err
			}))
		}
		if !slices.Equal(changes, []string{"created", "unchanged", "replaced"}) {
			return fmt.Errorf("the changes are %q", changes)
		}
		return nil
	})
}
