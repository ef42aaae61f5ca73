package accounts

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
)

const maxGroupName = 256

func encodeGrant(token hash, g *access.Grant) ([]byte, error) {
	if err := g.Check(); err != nil {
		return nil, err
	}
	text, err := json.Marshal(g)
	return append(token[:], text...), err
}

// Create makes a token. Only its hash is kept.
func (k *Keyring) Create(ctx context.Context, g *access.Grant) (string, error) {
	token := tokenPrefix + rand.Text()
	value, err := encodeGrant(sha256.Sum256([]byte(token)), g)
	if err = cmp.Or(access.CheckName(g.Name), err); err != nil {
		return "", err
	}
	out, err := put(ctx, k.registry, "tokens", registry.NewPut(registry.Grants, registry.Change{Key: tokenKey + g.Name, Value: value, Checked: true}))
	if err == nil && out.Clash {
		err = fmt.Errorf("%w: a token is named %q already: revoke it first, or choose another name", ErrConflict, g.Name)
	}
	if err != nil {
		return "", err
	}
	return token, nil
}

// Revoke returns once no node takes the token. It can be repeated.
func (k *Keyring) Revoke(ctx context.Context, name string) error {
	return k.remove(ctx, tokenKey+name)
}

// RevocationOf returns the key of the record that revoking a token would leave, or "" if none has the name.
func (k *Keyring) RevocationOf(ctx context.Context, name string) (string, error) {
	it, err := k.current(ctx, tokenKey+name)
	if err != nil || len(it.Value) == 0 {
		return "", err
	}
	return registry.Revocation(it.Value).Key, nil
}

// SetGroup gives the members of an identity provider's group a scope, in place of any that it had.
func (k *Keyring) SetGroup(ctx context.Context, g *access.Grant) error {
	if g.Name == "" || len(g.Name) > maxGroupName || strings.ContainsFunc(g.Name, unicode.IsControl) || !g.Expires.IsZero() {
		return cluster.Errorf(cluster.BadRequest, "a group needs a name of at most %d bytes with no control character, and cannot expire", maxGroupName)
	}
	value, err := encodeGrant(sha256.Sum256([]byte(rand.Text())), g) // so that it is not one that was revoked
	if err != nil {
		return err
	}
	for {
		old, err := k.current(ctx, groupKey+g.Name)
		if err != nil {
			return err
		}
		if len(old.Value) > sha256.Size && bytes.Equal(old.Value[sha256.Size:], value[sha256.Size:]) {
			value = old.Value
		}
		if clash, err := k.replace(ctx, old, value); err != nil || !clash {
			return err
		}
	}
}

// RemoveGroup is Revoke for a group's scope.
func (k *Keyring) RemoveGroup(ctx context.Context, name string) error {
	return k.remove(ctx, groupKey+name)
}

func (k *Keyring) remove(ctx context.Context, key string) error {
	old, err := k.current(ctx, key)
	if err != nil {
		return err
	}
	if kind, name, _ := strings.Cut(key, "/"); old.Version == 0 {
		return fmt.Errorf("%w: no %s is named %.100q", ErrMissing, kind, name)
	}
	_, err = k.replace(ctx, old, nil) // after a clash, that grant is gone too
	return err
}

// current returns a key's item, with no version if there is no trace of it.
func (k *Keyring) current(ctx context.Context, key string) (registry.Item, error) {
	if err := k.read(ctx); err != nil {
		return registry.Item{}, err
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	it := k.table.Get(key)
	it.Key = key
	return it, nil
}

// replace returns once no node has the former grant. It records that one as revoked, unless it has expired anyway.
func (k *Keyring) replace(ctx context.Context, old registry.Item, value []byte) (clash bool, _ error) {
	p := registry.NewPut(registry.Grants, registry.Change{Key: old.Key, Value: value, Checked: true})
	if len(old.Value) > 0 {
		p.Changes[0].Version = old.Version
		if !bytes.Equal(old.Value, value) && k.checkExpiry(grantOf(old.Value).Expires) == nil {
			p.Changes = append(p.Changes, registry.Revocation(old.Value))
		}
	}
	out, err := put(ctx, k.registry, "tokens", p)
	if err != nil {
		return false, err
	}
	if err := k.registry.AnnounceRevocation(ctx); err != nil {
		return false, err
	}
	return out.Clash, sched.Sleep(ctx, k.rt, registry.RevocationTime)
}

// Resume returns once every node takes the grants that an override has suspended.
func (k *Keyring) Resume(ctx context.Context) error {
	if err := k.registry.ResumeGrants(ctx); err != nil {
		return err
	}
	return sched.Sleep(ctx, k.rt, registry.RevocationTime)
}

// List has the tokens that have expired too.
func (k *Keyring) List(ctx context.Context) (*access.Grants, error) {
	terms, err := k.registry.Terms(ctx)
	if err != nil {
		return nil, err
	}
	if err := k.read(ctx); err != nil {
		return nil, err
	}
	k.mu.RLock()
	items := k.table.Items()
	k.mu.RUnlock()
	if err := memory.Take(ctx, valueBytes(items)); err != nil {
		return nil, err
	}
	slices.SortFunc(items, func(a, b registry.Item) int { return cmp.Compare(a.Key, b.Key) })
	all := &access.Grants{Tokens: []access.Grant{}, Groups: []access.Grant{}}
	for _, it := range items {
		if len(it.Value) == 0 || it.IsRevocation() {
			continue
		}
		if all.Suspended = all.Suspended || it.Version <= terms.SuspendedTo; strings.HasPrefix(it.Key, tokenKey) {
			all.Tokens = append(all.Tokens, grantOf(it.Value))
		} else {
			all.Groups = append(all.Groups, grantOf(it.Value))
		}
	}
	return all, nil
}
