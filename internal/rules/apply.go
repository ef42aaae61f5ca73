package rules

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

const unchanged = "unchanged" // a rule.Applied.Change

// Apply stores all rules of a file, or none.
func (s *Service) Apply(ctx context.Context, req *rule.Application) ([]rule.Applied, error) {
	caller, err := access.From(ctx)
	if err != nil {
		return nil, err
	}
	drafts, err := parseFile(req.File)
	if err != nil {
		return nil, err
	}
	var announced []*program
	for {
		c, err := s.readCatalog(ctx)
		if err != nil {
			return nil, err
		}
		if t := s.Control.Topology(); !t.Has(cluster.Version7) {
			return nil, cluster.Errorf(cluster.BadRequest, "rules need cluster version %d: finish the upgrade first", cluster.Version7)
		}
		spent, err := s.checkCount(ctx, c, caller, drafts)
		if err != nil {
			return nil, err
		}
		programs, results, err := s.admit(ctx, c, caller, drafts)
		if err != nil {
			return nil, err
		}
		if req.DryRun {
			return results, s.try(ctx, c, programs, results)
		}
		if more := unannounced(programs, results, announced); len(more) > 0 {
			if err := s.announce(ctx, more); err != nil {
				return nil, err
			}
			announced = append(announced, more...)
			continue // so each point in their series is either found by admit, or recorded as sent
		}
		var changed []rule.Rule
		for _, p := range programs {
			changed = append(changed, p.Rule)
		}
		if clash, err := s.save(ctx, c, changed, append(spent, s.findSpent(ctx, c)...)); err != nil || !clash {
			s.wake.Notify()
			return results, err
		}
	}
}

// Delete ends a rule. What it has stored stays.
func (s *Service) Delete(ctx context.Context, name string) error {
	caller, err := access.From(ctx)
	if err != nil {
		return err
	}
	for {
		c, err := s.readCatalog(ctx)
		if err != nil {
			return err
		}
		p := c.named(name)
		if p == nil || p.Deleted || !mayKnow(caller, p) {
			return fmt.Errorf("%w: no rule is named %.100q", accounts.ErrMissing, name)
		}
		if !mayChange(caller, p) {
			return fmt.Errorf("%w: only an admin or its owner may delete %s", accounts.ErrForbidden, name)
		}
		ended := p.Rule
		ended.Deleted, ended.Changed, ended.Wrote = true, s.Runtime.Wall().UnixNano(), claims(p)
		if clash, err := s.save(ctx, c, []rule.Rule{ended}, nil); err != nil || !clash {
			s.wake.Notify()
			return err
		}
	}
}

// PassTo has the running rules of a name stop with the token that has it now. A restore or a promotion may have brought them
// without the one that applied them, which nobody could then revoke.
func (s *Service) PassTo(ctx context.Context, owner, revocation string) error {
	for {
		c, err := s.readCatalog(ctx)
		if err != nil || s.Control.Topology().Standby != nil {
			return err
		}
		var changed []rule.Rule
		for _, p := range c.programs {
			if r := p.Rule; r.Owner.Name == owner && r.Revocation != "" && r.Revocation != revocation && !r.Deleted && !c.revoked[r.Revocation] {
				r.Revocation = revocation
				changed = append(changed, r)
			}
		}
		if len(changed) == 0 {
			return nil
		}
		if clash, err := s.save(ctx, c, changed, nil); err != nil || !clash {
			return err
		}
	}
}

func mayChange(c *access.Caller, p *program) bool {
	return c.IsAdmin || c.Name == p.Owner.Name && !p.Owner.Admin
}

func mayKnow(c *access.Caller, p *program) bool { return c.Readable == nil || mayChange(c, p) }

// grantOf returns a caller's scope in the form that is stored.
func grantOf(c *access.Caller) access.Grant {
	if c.Grant != nil {
		return *c.Grant
	}
	g := access.Grant{Name: c.Name, Admin: c.IsAdmin, Read: []string{chart.EverySeries}}
	if c.Writes {
		g.Write = g.Read
	}
	return g
}

// admit checks the rules of a file against the caller's scope, the cluster's other rules, and its points.
func (s *Service) admit(ctx context.Context, c *catalog, caller *access.Caller, drafts []draft) (programs []*program, results []rule.Applied, _ error) {
	others := slices.DeleteFunc(slices.Clone(c.programs), func(p *program) bool {
		return p.Deleted || slices.ContainsFunc(drafts, func(d draft) bool { return d.Name == p.Name })
	})
	for _, d := range drafts {
		old, err := s.checkName(ctx, caller, c.named(d.Name), d.line)
		switch {
		case err != nil:
			return nil, nil, err
		case d.Notify != "" && !caller.IsAdmin:
			return nil, nil, fmt.Errorf("line %d: %w: only an admin may set notify", d.notifyLine, accounts.ErrForbidden)
		case len(others) >= maxRules:
			return nil, nil, refuse(d.line, "a cluster may have %d rules", maxRules)
		}
		r, change := s.succeed(old, d.Rule, caller)
		p := compile(&r, s.Control.Topology())
		if p.err != nil {
			return nil, nil, refuse(d.line, "%s, with the token's scope: %.300v", p.Name, p.err)
		}
		if p.Store != nil {
			err = s.admitStatistics(ctx, c, p, d.line, others)
		} else {
			err = s.claimEpisodes(ctx, p, d.line)
		}
		if err != nil {
			return nil, nil, err
		}
		programs, others, results = append(programs, p), append(others, p), append(results, rule.Applied{Name: p.Name, Change: change})
	}
	return programs, results, nil
}

// succeed completes a rule that takes the place of any old one. If it means the same, it goes on where that was.
func (s *Service) succeed(old *program, r rule.Rule, caller *access.Caller) (_ rule.Rule, change string) {
	r.Owner, r.Groups, r.Revocation, r.Changed = grantOf(caller), caller.Groups, caller.Revocation, s.Runtime.Wall().UnixNano()
	r.Wrote, r.Episodes = claims(old), episodeClaim(old)
	r.Adopted = old == nil && s.Control.Topology().Has(cluster.Version8) || old != nil && old.Adopted
	r.Defined = definedSince(old, &r, s.Control.Topology())
	if old != nil && r.Store != nil {
		r.Notify, r.LacksPassword = old.Notify, old.LacksPassword
	}
	if old == nil || old.Deleted {
		return r, "created"
	}
	if reflect.DeepEqual(old.Alert, r.Alert) && reflect.DeepEqual(old.Store, r.Store) {
		sameOwner := old.Owner.Name == r.Owner.Name && old.Revocation == r.Revocation && old.Owner.HasScopeOf(&r.Owner)
		if r.Changed = old.Changed; old.Notify == r.Notify && sameOwner {
			return r, unchanged
		}
	}
	return r, "replaced"
}

func (s *Service) admitStatistics(ctx context.Context, c *catalog, p *program, line int, others []*program) error {
	written, err := outputs(p.Store, p.reads)
	if err != nil {
		return refuse(line, "%s: %.300v", p.Name, err)
	}
	if writable, _ := selector.NewSet(p.Owner.Write); !p.Owner.Admin && !writable.HasAll() && !writable.Covers(written) {
		return fmt.Errorf("line %d: %w: %s would write %.300s, which is outside the token's write scope", line, accounts.ErrForbidden, p.Name, written)
	}
	if feeds(p.Store.Into, p.Store.Measurement, others, map[string]bool{}) {
		return refuse(line, "%s would feed on its own output, as other rules work %s out from %s", p.Name, p.Store.Measurement, p.Store.Into)
	}
	for _, other := range others {
		if other.Store == nil || other.Store.Into != p.Store.Into {
			continue
		}
		if theirs, _ := outputs(other.Store, other.reads); p.Store.Aggregation().Functions&other.Store.Aggregation().Functions != 0 && mayOverlap(written, theirs) {
			return refuse(line, "%s would overwrite the points of another rule in %s", p.Name, p.Store.Into)
		}
	}
	return s.claimStatistics(ctx, c, p, line)
}

// feeds reports whether rules lead from one measurement to another.
func feeds(from, to string, programs []*program, seen map[string]bool) bool {
	if from == to || seen[from] {
		return from == to
	}
	seen[from] = true
	return slices.ContainsFunc(programs, func(p *program) bool {
		return p.Store != nil && p.Store.Measurement == from && feeds(p.Store.Into, to, programs, seen)
	})
}

func mayOverlap(some, others []string) bool {
	partsOf := func(texts []string) (all []selector.Part) {
		for _, text := range texts {
			parts, _ := selector.RuleParts(text)
			all = append(all, parts...)
		}
		return all
	}
	return selector.MayOverlap(partsOf(some), partsOf(others))
}

// eachPage lists the series of a scope.
func (s *Service) eachPage(ctx context.Context, scope chart.Scope, take func([]series.Series) (more bool, _ error)) error {
	for scope.Timeout = chart.MaxTimeout; ; {
		_, page, err := s.Query.Series(ctx, &scope, namesAtOnce)
		if err != nil || len(page) == 0 {
			return err
		}
		scope.After = &chart.Place{Series: page[len(page)-1]}
		if more, err := take(page); !more || err != nil || len(page) < namesAtOnce {
			return err
		}
	}
}
