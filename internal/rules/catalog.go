package rules

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/selector"
)

// serialKey names no rule. Each change of the table replaces its value, so that one which was checked against an older table clashes.
const serialKey = "/serial"

// catalog is the registry's rules at some version. It never changes.
type catalog struct {
	version, digest uint64
	serial          uint64 // the version of serialKey
	// What else its programs depend on.
	metadata, revocations uint64
	suspendedTo           uint64
	inUse                 cluster.Version
	revoked               map[string]bool
	outOfScope            map[string]bool   // the names of the rules that need more than their owners' user groups now have
	granted               map[string]uint64 // by a rule's name, the accounts.OldestGrant of its owner

	programs []*program  // by name
	outputs  []rule.Spec // of all those, from cluster.Version8

	alerts     []selector.Alert         // all names that may have episodes
	knownSince map[string]time.Duration // when this node first read each of those
}

// alertsLease is how long a node may take the names of alerts that it has read for all. A new one waits as long to begin.
const alertsLease = 3 * time.Second

// KnownAlerts is gateway.Config.Alerts.
func (s *Service) KnownAlerts() (all []selector.Alert, complete bool) {
	readAt, hasRules := time.Duration(s.readAt.Load()), s.Control.Topology().HasRules
	if c := s.catalog.Load(); c != nil && hasRules {
		return c.alerts, s.Runtime.Now() < readAt+alertsLease
	}
	return nil, !hasRules
}

// noteAlerts completes a catalog that follows another, which may be nil.
func (c *catalog) noteAlerts(former *catalog, now time.Duration) {
	c.knownSince = map[string]time.Duration{}
	for _, p := range c.programs {
		if claim := episodeClaim(p); claim != nil {
			c.alerts, c.knownSince[p.Name] = append(c.alerts, selector.Alert{Name: p.Name, Fields: claim.Fields}), now
			if since, isKnown := cmp.Or(former, new(catalog)).knownSince[p.Name]; isKnown {
				c.knownSince[p.Name] = since
			}
		}
	}
}

func (c *catalog) named(name string) *program {
	if i, found := slices.BinarySearchFunc(c.programs, name, func(p *program, name string) int { return cmp.Compare(p.Name, name) }); found {
		return c.programs[i]
	}
	return nil
}

var errSuspended = errors.New("its owner is suspended, as an override may have lost a revocation: check `shardline token list`, and run `shardline token resume`")

// obstacle returns why a rule may not run at some time, or nil. A suspension counts even if the catalog cannot be read again.
func (s *Service) obstacle(c *catalog, p *program, now time.Time) error {
	switch {
	case p.Lapsed:
		return fmt.Errorf("the token %s has not worked for a week, and points no longer wait for its rule: apply that again", p.Owner.Name)
	case c.revoked[p.Revocation]:
		return fmt.Errorf("the token %s was revoked: apply the rule again", p.Owner.Name)
	case c.outOfScope[p.Name]:
		return fmt.Errorf("%s has lost some of the scope that the rule needs: apply it again", p.Owner.Name)
	case !p.Owner.Expires.IsZero() && !now.Before(p.Owner.Expires):
		return fmt.Errorf("the token %s has expired: apply the rule again", p.Owner.Name)
	case p.err == nil && accounts.IsSuspended(c.granted[p.Name], max(c.suspendedTo, s.Leaders.SuspendedTo())):
		return errSuspended
	}
	return p.err
}

// readCatalog returns one that has every change which had ended before the call.
func (s *Service) readCatalog(ctx context.Context) (*catalog, error) {
	began := s.Runtime.Now()
	c, err := s.fetchCatalog(ctx)
	if err == nil && s.catalog.Load() == c {
		s.readAt.Store(int64(began))
	}
	return c, err
}

func (s *Service) fetchCatalog(ctx context.Context) (*catalog, error) {
	if _, err := s.Control.ReadCut(ctx); err != nil { // brings the latest topology
		return nil, err
	}
	t, known := s.Control.Topology(), s.catalog.Load()
	if !t.HasRules {
		return new(catalog), nil
	}
	if known != nil && known.metadata == t.Metadata.RevisionNumber() && known.revocations == t.Revocations && known.inUse == t.InUse() &&
		known.suspendedTo == t.SuspendedGrants {
		if page, err := s.Leaders.Scan(ctx, registry.Rules, known.version); err != nil || len(page.Items) == 0 && page.Digest == known.digest {
			return known, err
		}
	}
	table, err := s.Leaders.ReadTable(ctx, registry.Rules)
	if err != nil {
		return nil, err
	}
	c := &catalog{
		version: table.Latest(), digest: table.Digest(), serial: table.Get(serialKey).Version,
		metadata: t.Metadata.RevisionNumber(), revocations: t.Revocations, inUse: t.InUse(), suspendedTo: t.SuspendedGrants,
	}
	for _, it := range table.Items() {
		if it.Key == serialKey || len(it.Value) == 0 {
			continue
		}
		var r rule.Rule
		if err := json.Unmarshal(it.Value, &r); err != nil {
			return nil, fmt.Errorf("the rule %s cannot be read: %w", it.Key, err)
		}
		c.programs = append(c.programs, compile(&r, t))
	}
	if t.Has(cluster.Version8) {
		c.outputs = outputsOf(c.programs...)
	}
	slices.SortFunc(c.programs, func(a, b *program) int { return cmp.Compare(a.Name, b.Name) })
	if err := s.findRevoked(ctx, c); err != nil {
		return nil, err
	}
	c.noteAlerts(known, s.Runtime.Now())
	s.catalog.CompareAndSwap(known, c)
	return c, nil
}

// hasGrant reports whether the rule was applied with a named token, or from single sign-on.
func (p *program) hasGrant() bool { return p.Revocation != "" || accounts.IsMember(p.Owner.Name) }

// findRevoked completes a catalog with what its rules' owners have lost.
func (s *Service) findRevoked(ctx context.Context, c *catalog) error {
	if !slices.ContainsFunc(c.programs, (*program).hasGrant) {
		return nil
	}
	grants, err := s.Leaders.ReadTable(ctx, registry.Grants)
	if err != nil {
		return err
	}
	c.revoked, c.outOfScope, c.granted = map[string]bool{}, map[string]bool{}, map[string]uint64{}
	for _, p := range c.programs {
		if p.hasGrant() {
			c.granted[p.Name] = accounts.OldestGrant(grants, p.Owner.Name, p.Groups)
		}
		if len(grants.Get(p.Revocation).Value) > 0 {
			c.revoked[p.Revocation] = true
		}
		if accounts.IsMember(p.Owner.Name) && !p.Deleted {
			left, isKnown := accounts.ScopeLeft(grants, p.Groups)
			c.outOfScope[p.Name] = isKnown && !p.isWithin(&left)
		}
	}
	return nil
}

// isWithin reports whether one who has a grant could do all that the rule does.
func (p *program) isWithin(g *access.Grant) bool {
	covers := func(scope, former, needed []string) bool {
		set, err := selector.NewSet(scope)
		return err == nil && len(scope) > 0 && (set.HasAll() || set.Covers(needed) || !p.Owner.Admin && set.Covers(former))
	}
	if g.Admin || !covers(g.Read, p.Owner.Read, p.reads) {
		return g.Admin
	} else if p.Store == nil {
		return p.Notify == ""
	}
	written, err := outputs(p.Store, p.reads)
	return err == nil && covers(g.Write, p.Owner.Write, written)
}

// forgetAfter is how long a deleted rule is kept to close its alerts. It stays longer if it has results.
const forgetAfter = 7 * 24 * time.Hour

// save stores rules and forgets some deleted ones, unless the table has changed since a catalog.
func (s *Service) save(ctx context.Context, since *catalog, changed []rule.Rule, spent []string) (clash bool, _ error) {
	put := registry.NewPut(registry.Rules, registry.Change{Key: serialKey, Value: fmt.Append(nil, s.Runtime.Rand()), Checked: true, Version: since.serial})
	for _, p := range since.programs {
		if slices.Contains(spent, p.Name) && !slices.ContainsFunc(changed, func(r rule.Rule) bool { return r.Name == p.Name }) {
			put.Changes = append(put.Changes, registry.Change{Key: p.Name})
		}
	}
	for _, r := range changed {
		value, _ := json.Marshal(r)
		put.Changes = append(put.Changes, registry.Change{Key: r.Name, Value: value})
	}
	out, err := s.Leaders.Put(ctx, put)
	if err != nil {
		return false, err
	}
	if out.Full {
		return false, cluster.Errorf(cluster.BadRequest, "the cluster's rules have reached their limit of %d MiB", put.Limit>>20)
	}
	return out.Clash, nil
}
