package rule

import (
	"encoding/json"
	"net/url"
	"slices"

	"github.com/shardline/shardline/internal/model/registry"
)

// edited returns a table of rules, with those changed for which edit says so.
func edited(items []registry.Item, edit func(*Rule) bool) []registry.Item {
	items = slices.Clone(items)
	for i, it := range items {
		var r Rule
		if json.Unmarshal(it.Value, &r) == nil && r.Notify != "" && edit(&r) {
			items[i].Value, _ = json.Marshal(r)
		}
	}
	return items
}

// WithoutPasswords returns a table of rules as a backup has it.
func WithoutPasswords(items []registry.Item) []registry.Item {
	return edited(items, func(r *Rule) bool {
		u, err := url.Parse(r.Notify)
		if err != nil {
			return false
		}
		_, has := u.User.Password()
		if has {
			u.User = url.User(u.User.Username())
			r.Notify, r.LacksPassword = u.String(), true
		}
		return has
	})
}

// WithoutNotify returns a table of rules that page nobody, and the names of the alerts that did.
func WithoutNotify(items []registry.Item) (_ []registry.Item, paging []string) {
	items = edited(items, func(r *Rule) bool {
		if r.Notify, r.LacksPassword = "", false; r.Alert != nil && !r.Deleted {
			paging = append(paging, r.Name)
		}
		return true
	})
	return items, paging
}
