# shellcheck shell=bash
# Links and arcs in sieves, a batch's opened edges, steady counts and minute values.
mutant link-of-fractions sampling/sift/links.go 'isWhole(v[last-1]) && isWhole(v[last]) && isWhole(v[last+1])' 'true' ./internal/sampling/sift -run LinksSay
mutant link-of-any-size sampling/sift/links.go 'math.Abs(v) < slice.MaxLinkedValue &&' '' ./internal/sampling/sift -run LinksSay
mutant link-of-both-zeros sampling/sift/links.go 'math.Float64bits(l.v[i]) == math.Float64bits(l.v[i+1])' 'l.v[i] == l.v[i+1]' ./internal/sampling/sift -run LinksSay
mutant link-hides-block-end sampling/sift/keep.go 'i > 0 && int(i) < len(v)-1 && k.isLinked(i)' 'k.isLinked(i)' ./internal/sampling/sift -run TheTopOfEveryBucket
mutant link-rival-late format/slice/sieve_links.go 'm.Time-1, m.Time' 'm.Time, m.Time' ./internal/sampling/sift -run LinksSay
mutant link-between-steps format/slice/sieve_links.go ' || (t-l.FirstT)%l.Step != 0' '' ./internal/sampling/stitch -run LinksChangeNoPick
mutant link-end-forgotten sampling/sample/sieve.go 'p.gatherEdge(own, slice.Ending)' '' ./internal/sampling/stitch -run LinksChangeNoPick
mutant link-sum-short sampling/sample/links.go 'from.Rank < page.End() && page.End() <= to.Rank' 'false' ./internal/sampling/stitch -run LinksChangeNoPick
mutant link-vague-guess base/vector/guess.go 'if b.Doubt <= math.MaxFloat64 {' 'if true {' ./internal/base/vector -run GuessesAreTheSame
mutant link-in-old-file format/slice/sieve_links.go 'r.file.version >= Version4' 'true' ./internal/sampling/sift -run TiersAreFrozen
mutant detail-drops-both-sides sampling/sample/batch_points.go '!opened || sign*offset*(1-2*epsilon) <=' '!opened || false && sign*offset*(1-2*epsilon) <=' ./internal/sampling/stitch -run SpikesOnBothSides
mutant minute-beside-huge sampling/sample/minute.go '-minute < v[low] && v[high] < minute' 'low+high >= 0' ./internal/sampling/sample -run MinuteValues
mutant arc-without-vertex sampling/sample/arcs.go 'math.Abs(rise) < 4*math.Abs(bend)' 'false' ./internal/sampling/stitch -run ArcsChangeNoPick
mutant arc-sure-slope sampling/sample/arcs.go 'a.margin = l.slop(reach) +' 'a.margin =' ./internal/sampling/stitch -run ArcsChangeNoPick
mutant arc-floor-outside sampling/sample/arcs.go ' && sure <= at && at < min(end, j)' ' && sure+at+end >= 0' ./internal/sampling/stitch -run ArcsChangeNoPick
mutant arc-part-straight sampling/sample/arcs.go 'miss += math.Abs(bend) / (arcParts * arcParts)' '' ./internal/sampling/stitch -run ExactArcs
mutant arc-last-block sampling/sample/arcs.go 'next <= n && math.Abs(height(n+1)) >= limit' 'false' ./internal/sampling/stitch -run ExactArcs
mutant guess-put-off-kept sampling/sample/later.go 'k >= done {' 'k >= done && k%2 == 0 {' ./internal/sampling/stitch -run LinksChangeNoPick
mutant guess-put-off-once sampling/sample/later.go 'k+1; met {' 'k+1; met || k > 0 {' ./internal/sampling/stitch -run LinksChangeNoPick
mutant guess-beyond-ranges sampling/sample/batch.go 'g.Serves && g.Leads &&' 'g.Leads &&' ./internal/sampling/stitch -run SievesChangeNoPick
mutant guess-beside-loose-end sampling/sample/batch.go 'if b.states[k+1].loose {' 'if false {' ./internal/sampling/stitch -run SievesChangeNoPick
mutant arc-unrounded format/slice/sieve_arcs.go 'a.from, a.to, a.bend = quantum*float64(knots[k]), quantum*float64(knots[k+1]), quantum*float64(bends[k])' '' ./internal/sampling/sift -run KeepToTheirArcs
mutant dropout-blurs-page format/slice/running.go ' || f.straight' '' ./internal/sampling/sift -run AboutOneLeaf
mutant steady-leaves-apart format/slice/fields_line.go ' || v.base != base' '' ./internal/sampling/sample -run SteadyCounts
mutant steady-fractions format/slice/fields_line.go ' || v.mode != modeDecimal' '' ./internal/sampling/sample -run SteadyCounts
mutant ramp-across-exponents sampling/sample/ramp.go ' || !repeats(ramp.Value(i), ramp.Value(k-1))' '' ./internal/sampling/sample -run RampsInDecimal
mutant ramp-first-period sampling/sample/ramp.go '&ramp, j-period, j)' '&ramp, j-1, j)' ./internal/sampling/sample -run RampsInDecimal
mutant ramp-rest-unsummed sampling/sample/ramp.go 's.v.AddTimes(lastPlace, inRest)' '_ = inRest' ./internal/sampling/sample -run RampsInDecimal
mutant ramp-jumps format/slice/ramp.go ' || v != ramp.v.from(n)' '' ./internal/sampling/sample -run RampsInDecimal
mutant magnified-peak sampling/sample/m4.go ' && !s.sieve.Magnified' '' ./internal/sampling/stitch -run MinuteValuesChangeNoPick
mutant magnified-anchor sampling/sample/later.go 'b.inRun(anchor)' 'anchor' ./internal/sampling/stitch -run MinuteValuesChangeNoPick
mutant magnified-search sampling/sample/edges.go ' && !src.sieve.Magnified' '' ./internal/sampling/stitch -run MinuteValuesChangeNoPick
