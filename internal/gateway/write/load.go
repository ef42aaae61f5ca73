package write

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
)

// load is posts that share a Builder, and so one part, ID and log entry for each group.
type load struct {
	builder  *batch.Builder
	borrowed bool // from the Line
	posts    []*Post
	ends     []uint32 // the Builder's points after each post
	parts    []batch.Part

	mu     locks.Mutex[load] // guards all, once the parts have left
	landed []bool            // by part
	riders [][]int           // by part: the posts that have points in it; nil until needed
	open   []int             // by post: its parts that have not landed; nil while that is the same for all
	errs   []error           // by post, with open
}

// build makes the parts, in short turns on the cores. It takes out and returns the posts that have ended, and those that must
// travel alone after all.
func (ld *load) build(way *Way, homes cluster.Homes) (ended []failure, apart []*Post) {
	b, client := ld.builder, ld.posts[0].Client
	if slices.ContainsFunc(ld.posts, func(p *Post) bool { return p.Client != client }) {
		client = ""
	}
	isFar := way.farTest()
	misjudged := func(p *Post, first, last int64) bool {
		p.slow = way.IsSlow(first)
		return p.slow || !p.alone && isFar(first, last) && !isFar(p.First, p.Last)
	}
	for spoilt := true; spoilt; {
		rest := ld.posts
		spoilt, ld.posts, ld.ends = false, ld.posts[:0], make([]uint32, 0, len(rest))
		for len(rest) > 0 {
			n, points := 0, 0
			for ; n < len(rest) && points < turnPoints; n++ {
				points += rest[n].Points
			}
			way.Turns.Parse(client, points >= turnPoints/8, func() {
				for _, p := range rest[:n] {
					before, err := p.fill(way, b)
					if err == nil {
						err = way.checkMarkers(b)
					}
					switch {
					case err != nil || p.Stored == 0:
						ended = append(ended, failure{p, err})
					case p.Builder == nil && !p.slow && misjudged(p, b.Earliest(before), b.Latest(before)):
						apart = append(apart, p)
					default:
						ld.posts, ld.ends = append(ld.posts, p), append(ld.ends, uint32(b.Points()))
						continue
					}
					spoilt = spoilt || p.Stored > 0
				}
			})
			rest = rest[n:]
		}
		if spoilt {
			b.Reset()
		}
	}
	if way.ListsFields != nil && way.ListsFields() {
		b.ListFields()
	}
	var bug error
	if len(ld.posts) > 0 {
		way.Turns.Parse(client, b.Points() >= turnPoints, func() { bug = way.safely(func() { ld.parts = b.SplitBy(homes) }) })
	}
	if len(ld.posts) > 1 && b.MixedTypes() { // one post's float may be refused, and must then not change another's type
		apart, ld.posts, ld.parts = append(apart, ld.posts...), nil, nil
	}
	if ld.landed = make([]bool, len(ld.parts)); bug != nil {
		for _, p := range ld.posts {
			ended = append(ended, failure{p, bug})
		}
		ld.posts, ld.borrowed = nil, false
	}
	return ended, apart
}

// turnPoints take about a millisecond to parse.
const turnPoints = 8192

// fill has a post's points follow the others in b, and returns how many those are.
func (p *Post) fill(way *Way, b *batch.Builder) (before int, err error) {
	switch before = b.Points(); {
	case p.withdrawn():
		err = errWithdrawn
	case p.Builder != nil:
		before = 0
	default:
		p.Report = batch.Report{}
		if bug := way.safely(func() { err = p.Source.Fill(b, &p.Report) }); bug != nil {
			err = bug
		}
	}
	p.Stored = b.Points() - before
	return before, err
}

// ridersOf returns the numbers of the posts that have points in a part.
func (ld *load) ridersOf(part int) []int {
	if len(ld.posts) == 1 {
		return []int{0}
	}
	if ld.riders == nil {
		ld.riders = make([][]int, len(ld.parts))
	}
	if ld.riders[part] == nil {
		ld.riders[part] = ld.builder.Requests(ld.parts[part], ld.ends)
	}
	return ld.riders[part]
}

// share is one post's points in one part of a load.
type share struct {
	post, part int
	unstored   bool // the part has surely stored nothing
}

// land takes what has become of some parts. It returns the posts that have now ended, and the shares of the joined parts that
// have failed while there is time to try them apart.
func (ld *load) land(landings []Landing, inTime bool) (ended []failure, apart []share) {
	ld.mu.Lock()
	defer ld.mu.Unlock()
	for i := range landings {
		if at := &landings[i]; at.Err == nil && !ld.builder.Share(ld.parts[at.Part], &at.Outcome, ld.ends, ld.credit) {
			at.Err = errUntraced
		}
	}
	if len(landings) == len(ld.parts) && !slices.ContainsFunc(landings, func(at Landing) bool { return at.Err != nil }) {
		ended = make([]failure, len(ld.posts))
		for k, p := range ld.posts {
			ended[k].post = p
		}
		ld.landed = nil
		return ended, nil
	}
	if ld.open == nil {
		ld.open, ld.errs = make([]int, len(ld.posts)), make([]error, len(ld.posts))
		for part := range ld.parts {
			for _, k := range ld.ridersOf(part) {
				ld.open[k]++
			}
		}
	}
	for _, at := range landings {
		ld.landed[at.Part] = true
		riders := ld.ridersOf(at.Part)
		for _, k := range riders {
			switch joined := len(riders) > 1; {
			case joined && at.Err != nil && inTime && !AwaitsSeal(at.Err):
				apart = append(apart, share{k, at.Part, isUnstored(at.Err)})
			case joined && IsOvertaken(at.Err): // perhaps for another's points
				ended = ld.close(ended, k, mayBeStored(errStalled))
			default:
				ended = ld.close(ended, k, at.Err)
			}
		}
	}
	return ended, apart
}

// credit adds to a post's report.
func (ld *load) credit(post int, report *batch.Report) {
	p := ld.posts[post]
	p.Stored -= report.Refused
	p.Report.Merge(report)
}

// close notes that one of a post's parts has ended, and appends the post if that was its last.
func (ld *load) close(ended []failure, post int, err error) []failure {
	if ld.open[post]--; ld.errs[post] == nil {
		ld.errs[post] = err
	}
	if ld.open[post] > 0 {
		return ended
	}
	return append(ended, failure{ld.posts[post], ld.errs[post]})
}

// standing says whether the senders of a part still wait for it. If they differ, the least sure one speaks for all.
func (ld *load) standing(part int, now time.Duration) (s Standing) {
	ld.mu.Lock()
	defer ld.mu.Unlock()
	if ld.landed == nil || ld.landed[part] {
		return Standing{Withdrawn: true}
	}
	for _, k := range ld.ridersOf(part) {
		if p := ld.posts[k]; p.mayHaveGivenUp(now) {
			s = Standing{Left: true, Age: max(s.Age, now-p.Arrived), Withdrawn: s.Withdrawn || p.withdrawn()}
		}
	}
	return s
}
