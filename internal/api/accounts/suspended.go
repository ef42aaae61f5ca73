package accounts

import "github.com/shardline/shardline/internal/model/registry"

// OldestGrant returns the version of the token of a name, or the least among the user groups of a member. It is zero if there is none.
func OldestGrant(grants *registry.Table, name string, groups map[string]string) uint64 {
	if IsMember(name) {
		return oldestOfGroups(grants, possibleGroups(grants, groups))
	}
	if token := grants.Get(tokenKey + name); len(token.Value) > 0 {
		return token.Version
	}
	return 0
}

func oldestOfGroups(grants *registry.Table, names []string) (version uint64) {
	for _, name := range names {
		if group := grants.Get(groupKey + name); len(group.Value) > 0 && (version == 0 || group.Version < version) {
			version = group.Version
		}
	}
	return version
}

// IsSuspended reports whether one who has that OldestGrant may do nothing while grants are suspended up to a version.
func IsSuspended(oldest, upTo uint64) bool { return oldest != 0 && oldest <= upTo }
