package accounts

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/registry"
)

// memberPrefix begins the name of someone from single sign-on, and of no token.
const memberPrefix = "sso:"

// IsMember reports whether a caller's name is from single sign-on.
func IsMember(name string) bool { return strings.HasPrefix(name, memberPrefix) }

// scopeOfGroups returns all that some user groups may do, and the access.Caller.Groups of their member.
func scopeOfGroups(grants *registry.Table, names []string) (all access.Grant, groups map[string]string) {
	groups = map[string]string{}
	for _, name := range names {
		if value := grants.Get(groupKey + name).Value; len(value) > 0 {
			g := grantOf(value)
			all.Read, all.Write, all.Admin = append(all.Read, g.Read...), append(all.Write, g.Write...), all.Admin || g.Admin
			groups[name] = registry.Revocation(value).Key
		}
	}
	return all, groups
}

// GrantLeft returns what is left to a member of the user groups with which a request began. It goes by neither their token
// nor the provider, so a request may outlast both.
func (k *Keyring) GrantLeft(ctx context.Context, member *access.Caller) (access.Grant, error) {
	k.mu.RLock()
	leased := k.useLease()
	k.mu.RUnlock()
	if !leased {
		ctx, cancel := k.rt.WithTimeout(ctx, refreshLimit)
		defer cancel()
		if err := k.confirm(ctx); err != nil {
			return access.Grant{}, err
		}
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	left, _ := scopeOfGroups(&k.table, possibleGroups(&k.table, member.Groups))
	return left, nil
}

// possibleGroups returns the names of some access.Caller.Groups. If those are unknown, it may be any group.
func possibleGroups(grants *registry.Table, groups map[string]string) []string {
	names := slices.Sorted(maps.Keys(groups))
	if len(groups) == 0 {
		for _, it := range grants.Items() {
			if name, isGroup := strings.CutPrefix(it.Key, groupKey); isGroup {
				names = append(names, name)
			}
		}
	}
	return names
}

// ScopeLeft returns what someone may do now who had some access.Caller.Groups.
// It fails if the cluster knows nothing of them, as after a restore without tokens.
func ScopeLeft(grants *registry.Table, groups map[string]string) (_ access.Grant, isKnown bool) {
	names := possibleGroups(grants, groups)
	left, _ := scopeOfGroups(grants, names)
	return left, slices.ContainsFunc(names, func(name string) bool {
		return grants.Get(groupKey+name).Version != 0 || len(grants.Get(groups[name]).Value) > 0
	})
}
