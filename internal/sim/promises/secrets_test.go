package promises

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/access"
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

func TestARevokedTokenStaysRevokedAfterAnOverride(t *testing.T) {
	t.Parallel()
	broken := brokenOnSomeSeed(t, oneGroupOnThree, func(r *rig) error {
		var token string
		heir, lost := r.Machines[0], r.Machines[1:]
		admit := func(ctx context.Context, keys *accounts.Keyring) error {
			_, err := keys.Admit(ctx, token)
			return err
		}
		r.Must(r.withKeyring(heir, func(ctx context.Context, keys *accounts.Keyring) (err error) {
			token, err = keys.Create(ctx, &access.Grant{Name: "contractor", Read: []string{"{}"}})
			return err
		}))
		r.Sleep(5 * time.Second)
		heir.Isolate()
		r.Sleep(10 * time.Second)
		r.Must(r.withKeyring(lost[0], func(ctx context.Context, keys *accounts.Keyring) error { return keys.Revoke(ctx, "contractor") }))
		if r.withKeyring(lost[0], admit) == nil {
			r.World.Failf("the token works right after its revocation")
		}
		for _, m := range lost {
			m.Retire()
		}
		r.Network.Heal()
		r.Await(recoveryLimit, func() error { _, err := r.override(heir, lost...); return err })
		if r.Sleep(30 * time.Second); r.withKeyring(heir, admit) == nil {
			return errors.New("the token works again")
		}
		return nil
	})
	knownbug.Expect(t, "override_revives_revoked_token", broken, "the token works again")
}

func TestABackupLacksThePasswordOfAnAlertmanager(t *testing.T) {
	t.Parallel()
	broken := brokenOnSomeSeed(t, oneGroupOnOne, func(r *rig) (found error) {
		const password = "a-password-to-look-for"
		var past storeHistory
		look := func(when string) {
			past.backUp(r, true)
			for _, data := range past[len(past)-1].files {
				if bytes.Contains(data, []byte(password)) {
					found = errors.Join(found, errors.New("it is in a backup "+when))
					return
				}
			}
		}
		r.put("a", 0, r.wall(), 0, 1)
		r.applyRules(strings.Replace(hotRule, "//", "//ops:"+password+"@", 1))
		look("of the rule")
		r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hot") })
		look("after the rule's deletion")
		return found
	})
	knownbug.Expect(t, "backup_holds_notify_password", broken, "it is in a backup of the rule\nit is in a backup after the rule's deletion")
}
