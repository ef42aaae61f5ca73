package accounts

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/registry"
)

// site is a cluster, and a model of it in which each grant has a serial number as its scope.
type site struct {
	*Keyring
	link    *link
	grants  map[string]string // the scope of each key
	revoked map[string]bool   // by scope
}

func newSite() *site {
	l := &link{tables: new(tables)}
	return &site{NewKeyring(fakeTime, l, nil), l, map[string]string{}, map[string]bool{}}
}

func (s *site) end(key string) {
	s.revoked[s.grants[key]] = true
	delete(s.grants, key)
}

func (s *site) follow(source *site, tokens bool) {
	own := &s.link.spaces[registry.Grants]
	wanted := registry.FollowedGrants(own.Items(), source.link.spaces[registry.Grants].Items(), tokens)
	*own = registry.Table{}
	s.link.index++
	for _, it := range wanted {
		own.Set(registry.Item{Key: it.Key, Value: it.Value, Version: s.link.index})
	}
	if maps.Copy(s.revoked, source.revoked); tokens {
		s.grants = maps.Clone(source.grants)
	}
	maps.DeleteFunc(s.grants, func(_, scope string) bool { return s.revoked[scope] })
}

func TestAStandbyEndsJustTheGrantsThatWereRevoked(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			ctx, random, sites := t.Context(), rand.New(rand.NewPCG(seed, 0)), []*site{newSite(), newSite(), newSite()}
			for step := range 100 {
				time.Sleep(time.Second)
				s, name, scope := sites[random.IntN(3)], fmt.Sprint("n", random.IntN(2)), fmt.Sprint("s", step)
				grant := &access.Grant{Name: name, Read: []string{scope}}
				switch random.IntN(5) {
				case 0:
					if _, err := s.Create(ctx, grant); err == nil {
						s.grants[tokenKey+name] = scope
					}
				case 1:
					_ = s.Revoke(ctx, name)
					s.end(tokenKey + name)
				case 2:
					_ = s.SetGroup(ctx, grant)
					s.end(groupKey + name)
					s.grants[groupKey+name] = scope
				case 3:
					_ = s.RemoveGroup(ctx, name)
					s.end(groupKey + name)
				default:
					s.follow(sites[random.IntN(3)], random.IntN(2) == 0)
				}
				time.Sleep(time.Second)
				listed, got := must(s.List(ctx)), map[string]string{}
				for prefix, grants := range map[string][]access.Grant{tokenKey: listed.Tokens, groupKey: listed.Groups} {
					for _, g := range grants {
						got[prefix+g.Name] = fmt.Sprint(g.Read)
					}
				}
				if !maps.EqualFunc(got, s.grants, func(got, want string) bool { return got == "["+want+"]" }) {
					t.Fatalf("seed %d, step %d: got %v, want %v", seed, step, got, s.grants)
				}
			}
		})
	}
}

func TestAGroupThatGetsItsScopeAgainIsNotRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, source, standby := t.Context(), newSite(), newSite()
		group := &access.Grant{Name: "engineers", Admin: true}
		for i, change := range []func() error{
			func() error { return source.RemoveGroup(ctx, group.Name) },
			func() error { return nil },
		} {
			for _, err := range []error{source.SetGroup(ctx, group), change(), source.SetGroup(ctx, group)} {
				if err != nil {
					t.Fatal(err)
				}
			}
			standby.follow(source, i == 0)
			time.Sleep(time.Second)
			if got := must(standby.List(ctx)); len(got.Groups) != 1 {
				t.Errorf("case %d leaves %v", i, got)
			}
		}
	})
}

func TestARevocationFreesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite()
		must(s.Create(t.Context(), &access.Grant{Name: "a", Admin: true}))
		table := &s.link.spaces[registry.Grants]
		before := table.Bytes()
		if err := s.Revoke(t.Context(), "a"); err != nil || table.Bytes() == 0 || table.Bytes() >= before {
			t.Errorf("%d bytes became %d: %v", before, table.Bytes(), err)
		}
	})
}
