package rules

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// A rule claims the series that it may write, when it is applied and only if no other has points there. The claim stays with
// its name, also once the rule has changed or been deleted, for as long as any of those series is left.

const (
	// maxOwnNames bounds the rules of a token that is no admin's, with the deleted ones that have left nothing so far.
	maxOwnNames  = 2 * maxOwnRules
	maxOwnClaims = 20 // of one name
	// maxClaimFields is how many an alert's name remembers. Past that, its episodes may be of any.
	maxClaimFields = 256
	// lastWrite is how long after its deletion a rule may still store something.
	lastWrite = time.Minute
)

// claims returns all statistics that rules of one name may have stored. Release 0.7.0 noted neither their scopes, nor the last.
func claims(p *program) []rule.Claim {
	if p == nil {
		return nil
	}
	all := slices.Clone(p.Wrote)
	if p.Store != nil && !slices.ContainsFunc(all, func(c rule.Claim) bool { return reflect.DeepEqual(c.Store, *p.Store) }) {
		all = append(all, rule.Claim{Store: *p.Store})
	}
	for i := range all {
		if all[i].Scope == nil {
			all[i].Scope = scopeOf(&p.Owner)
		}
	}
	return all
}

func scopeOf(g *access.Grant) []string {
	if g.Admin {
		return []string{chart.EverySeries}
	}
	return g.Read
}

// episodeClaim returns what the episodes of a name rest on, or nil if it has never been an alert's.
func episodeClaim(p *program) *rule.EpisodeClaim {
	if p == nil {
		return nil
	} else if p.Alert == nil {
		return p.Episodes
	}
	fields := p.fields
	if p.Alert.IsSilence() {
		sel, _ := selector.Parse(p.Alert.Series)
		fields = sel.ListedNames()
	}
	if earlier := p.Episodes; earlier != nil && earlier.Fields == nil {
		fields = nil
	} else if earlier != nil && fields != nil {
		fields = slices.Compact(slices.Sorted(slices.Values(slices.Concat(fields, earlier.Fields))))
	}
	if len(fields) > maxClaimFields {
		fields = nil
	}
	return &rule.EpisodeClaim{Fields: fields}
}

// claimed is a rule.Claim that is ready to match.
type claimed struct {
	rule.Claim
	name    string
	sources []selector.Selector
	scope   []selector.Selector
}

func compileClaim(name string, c rule.Claim) claimed {
	sources, _ := selector.ParseAll(c.Series) // both were checked when the rule was applied
	scope, _ := selector.ParseAll(c.Scope)
	return claimed{c, name, sources, scope}
}

// has reports whether a series is one of the claim's statistics.
func (c *claimed) has(output series.Series) bool {
	return output.ValueOf(series.MeasurementLabel) == c.Into && slices.ContainsFunc(c.Functions, func(f string) bool {
		field, isOf := strings.CutSuffix(output.Name, "_"+f)
		source := series.Series{Name: field, Device: movedTo(c.Measurement, output.Device)}
		picks := func(sel selector.Selector) bool { return sel.Matches(source) }
		return isOf && slices.ContainsFunc(c.sources, picks) && slices.ContainsFunc(c.scope, picks)
	})
}

// selectors returns some that pick at least its series.
func (c *claimed) selectors() []string {
	reads := c.Series
	if scope, err := selector.NewSet(c.Scope); err == nil && !scope.HasAll() {
		if narrowed, err := scope.Narrow(reads); err == nil {
			reads = narrowed
		}
	}
	all, _ := outputs(&c.Store, reads)
	return all
}

// claimsOn returns those to one measurement, the latest first.
func (c *catalog) claimsOn(into string) (all []claimed) {
	for _, p := range c.programs {
		for _, claim := range claims(p) {
			if claim.Into == into {
				all = append(all, compileClaim(p.Name, claim))
			}
		}
	}
	slices.SortStableFunc(all, func(a, b claimed) int { return cmp.Compare(b.Serial, a.Serial) })
	return all
}

// isOwnedBy reports whether the latest of some claims that has a series is one name's. It was made when no other's was there.
func isOwnedBy(name string, output series.Series, all []claimed) bool {
	at := slices.IndexFunc(all, func(c claimed) bool { return c.has(output) })
	return at >= 0 && slices.ContainsFunc(all[at:], func(c claimed) bool { return c.Serial == all[at].Serial && c.name == name && c.has(output) })
}

// claimStatistics adds the claim of a rule that stores some, unless a series of it is another's.
func (s *Service) claimStatistics(ctx context.Context, c *catalog, p *program, line int) error {
	old, rivals := c.named(p.Name), c.claimsOn(p.Store.Into)
	own := compileClaim(p.Name, rule.Claim{Store: *p.Store, Scope: scopeOf(&p.Owner)})
	goesOn := old != nil && !old.Deleted && reflect.DeepEqual(old.Store, p.Store)
	if goesOn && slices.Equal(scopeOf(&old.Owner), own.Scope) {
		return nil
	}
	if !goesOn {
		if err := s.checkFinal(ctx, p, old, rivals, line); err != nil {
			return err
		}
	}
	foreign, found, err := s.findSeries(ctx, own.selectors(), func(name series.Series) bool { return own.has(name) && !isOwnedBy(p.Name, name, rivals) })
	if found {
		return refuse(line, "%s would overwrite the points of %.300v: choose another measurement for into, or delete those first", p.Name, foreign)
	} else if err != nil {
		return err
	}
	if own.Serial = 1; len(rivals) > 0 {
		own.Serial += rivals[0].Serial
	}
	p.Wrote = slices.DeleteFunc(p.Wrote, own.replaces)
	if !p.Owner.Admin && len(p.Wrote) >= maxOwnClaims {
		if p.Wrote, err = s.withResults(ctx, p.Wrote); err != nil {
			return err
		} else if len(p.Wrote) >= maxOwnClaims {
			return refuse(line, "%s has the statistics of %d earlier definitions: choose another name, or have some deleted", p.Name, len(p.Wrote))
		}
	}
	p.Wrote = append(p.Wrote, own.Claim)
	return nil
}

// replaces reports whether the claim has all series of an earlier one. Its rule then rewrites those, even in other windows.
func (c *claimed) replaces(earlier rule.Claim) bool {
	hasAll := func(all, some []string) bool {
		return !slices.ContainsFunc(some, func(one string) bool { return !slices.Contains(all, one) })
	}
	return c.Into == earlier.Into && hasAll(c.Series, earlier.Series) && hasAll(c.Functions, earlier.Functions) &&
		(hasAll(c.Scope, earlier.Scope) || slices.Contains(c.Scope, chart.EverySeries))
}

// checkFinal refuses windows of a new length in a measurement that has final ones, as both would count the same points. It also
// refuses to take final series over for another source, which lacks the record that keeps them.
func (s *Service) checkFinal(ctx context.Context, p, old *program, rivals []claimed, line int) error {
	keepsWindows := old != nil && old.Store != nil && old.Store.Into == p.Store.Into && old.Store.Every == p.Store.Every
	for _, c := range rivals {
		takesOver := c.name == p.Name && c.Aggregation().Functions&p.Store.Aggregation().Functions != 0
		var refusal error
		switch {
		case c.Every != p.Store.Every && (takesOver || !keepsWindows):
			refusal = refuse(line, "every: %s has final statistics for windows of %v: keep that length, or choose another measurement for into",
				c.Into, time.Duration(c.Every))
		case c.Measurement != p.Store.Measurement && takesOver:
			refusal = refuse(line, "series: %s has final statistics of another measurement: read that one, or choose another for into", c.Into)
		default:
			continue
		}
		if isFinal, err := s.hasFinalResults(ctx, &c.Store, p.Store.Every); err != nil || isFinal {
			return cmp.Or(err, refusal)
		}
	}
	return nil
}

// claimEpisodes adds the claim of an alert, unless its name has episodes that no rule is known to have written.
func (s *Service) claimEpisodes(ctx context.Context, p *program, line int) error {
	isNew := p.Episodes == nil
	if p.Episodes = episodeClaim(p); !isNew {
		return nil
	}
	_, found, err := s.findSeries(ctx, episodesNamed(p.Name), nil)
	if found {
		return refuse(line, "%s would overwrite the points that %s has under that name: choose another, or delete those first", p.Name, rule.EpisodeMeasurement)
	}
	return err
}

func episodesNamed(name string) []string {
	return selector.Named(selector.OnlyEpisodes("{}"), []string{name})
}

// withResults returns the claims that have a series.
func (s *Service) withResults(ctx context.Context, all []rule.Claim) (left []rule.Claim, _ error) {
	for _, c := range all {
		own := compileClaim("", c)
		if _, found, err := s.findSeries(ctx, own.selectors(), own.has); err != nil {
			return nil, err
		} else if found {
			left = append(left, c)
		}
	}
	return left, nil
}

// hasResults reports whether any series is left that a name has claimed.
func (s *Service) hasResults(ctx context.Context, p *program) (bool, error) {
	if episodeClaim(p) != nil {
		if _, found, err := s.findSeries(ctx, episodesNamed(p.Name), nil); err != nil || found {
			return found, err
		}
	}
	left, err := s.withResults(ctx, claims(p))
	return len(left) > 0, err
}

// checkName fails unless a caller may apply a rule in the place of an old one, which may be nil. It returns that if its claims pass on.
func (s *Service) checkName(ctx context.Context, caller *access.Caller, old *program, line int) (*program, error) {
	if old == nil || mayChange(caller, old) {
		return old, nil
	}
	if old.Deleted && s.isOver(old) {
		if has, err := s.hasResults(ctx, old); err != nil || !has {
			return nil, err
		}
	}
	return nil, fmt.Errorf("line %d: %w: another's rule is named %s, or was and has left its results", line, accounts.ErrForbidden, old.Name)
}

// isOver reports whether a deleted rule has nothing more to write or to send.
func (s *Service) isOver(p *program) bool {
	age := time.Duration(s.Runtime.Wall().UnixNano() - p.Changed)
	return age > forgetAfter || p.Notify == "" && age > lastWrite
}

// checkCount holds a token that is no admin's to its number of rules, of which the deleted ones count while their results take
// room. It returns the names of those that may be forgotten.
func (s *Service) checkCount(ctx context.Context, c *catalog, caller *access.Caller, drafts []draft) (spent []string, _ error) {
	names, counted, added := len(drafts), len(drafts), false
	var deleted []*program
	for _, p := range c.programs {
		if mayChange(caller, p) && !slices.ContainsFunc(drafts, func(d draft) bool { return d.Name == p.Name }) {
			if names, counted = names+1, counted+1; p.Deleted {
				deleted = append(deleted, p)
			}
		}
	}
	for _, d := range drafts {
		old := c.named(d.Name)
		added = added || old == nil || old.Deleted
	}
	if caller.IsAdmin || !added || counted <= maxOwnRules {
		return nil, nil
	}
	for _, p := range deleted {
		if has, err := s.hasResults(ctx, p); err != nil {
			return nil, err
		} else if !has {
			if counted--; s.isOver(p) {
				names, spent = names-1, append(spent, p.Name)
			}
		}
	}
	switch line := drafts[len(drafts)-1].line; {
	case counted > maxOwnRules:
		return nil, refuse(line, "a token that is no admin's may have %d rules, with the deleted ones whose results are left: use one of their names again", maxOwnRules)
	case names > maxOwnNames:
		return nil, refuse(line, "the token has just deleted %d rules: try again in a minute", names-counted)
	}
	return spent, nil
}

// findSpent returns the names of a few rules that were deleted long ago and have no results left. It is only housekeeping.
func (s *Service) findSpent(ctx context.Context, c *catalog) (spent []string) {
	const tries = 4
	old := slices.DeleteFunc(slices.Clone(c.programs), func(p *program) bool {
		return !p.Deleted || s.Runtime.Wall().UnixNano()-p.Changed <= int64(forgetAfter)
	})
	ctx, cancel := s.Runtime.WithTimeout(ctx, surveyLimit)
	defer cancel()
	for i, first := 0, int(s.Runtime.Rand()>>33); i < min(tries, len(old)); i++ {
		p := old[(first+i)%len(old)]
		if has, err := s.hasResults(ctx, p); err == nil && !has {
			spent = append(spent, p.Name)
		}
	}
	return spent
}

// findSeries returns the first that some selectors pick and that passes a test, which may be nil.
func (s *Service) findSeries(ctx context.Context, selectors []string, test func(series.Series) bool) (first series.Series, found bool, _ error) {
	if len(selectors) == 0 {
		return first, false, nil
	}
	scope := chart.Scope{Selectors: selectors, Start: math.MinInt64, End: math.MaxInt64, Spared: true}
	err := s.eachPage(access.With(ctx, access.Unlimited), scope, func(page []series.Series) (more bool, _ error) {
		for i := 0; i < len(page) && !found; i++ {
			first, found = page[i], test == nil || test(page[i])
		}
		return !found, nil
	})
	return first, found, err
}
