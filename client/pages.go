package client

import (
	"context"
	"errors"
	"iter"
	"slices"
)

// Query is a *ChartRequest, an *AggregateRequest or a *StatesRequest.
type Query interface {
	// pager returns one with the request's Scope, and with the ways in which it may be divided.
	pager() *pager
	// bodyFor returns the last part of the request's path, and its body for another Scope.
	bodyFor(Scope) (kind string, _ *requestBody)
}

func (r *ChartRequest) pager() *pager  { return &pager{whole: r.Scope} }
func (r *StatesRequest) pager() *pager { return &pager{whole: r.Scope, takesText: true} }

func (r *AggregateRequest) pager() *pager {
	p := &pager{whole: r.Scope, by: r.By, inRange: !r.Previous, wholeDevices: r.Where != ""}
	needsNumbers := func(f Function) bool { return f != Count && f != First && f != Last && f != Coverage }
	p.needsNumbers = r.Each != "" || r.Where != "" && r.Type != Text || slices.ContainsFunc(r.Functions, needsNumbers)
	p.takesText = !p.needsNumbers && !slices.Contains(r.Functions, Coverage)
	needsOtherWindows := func(f Function) bool { return f == TimeWeightedMean || f == Energy || f == Increase || f == Coverage }
	if r.Period+r.Timezone == "" && r.Every > 0 && !slices.ContainsFunc(r.Functions, needsOtherWindows) && !needsOtherWindows(r.Each) {
		p.step = int64(r.Every)
	}
	return p
}

func (r *ChartRequest) bodyFor(scope Scope) (string, *requestBody) {
	return "chart", r.with(scope).body()
}

func (r *ChartRequest) with(scope Scope) *ChartRequest {
	page := *r
	page.Scope = scope
	return &page
}

// AggregatePages answers a request of any size in pages, all at one snapshot, which it keeps until the loop ends. An answer
// that fits the budget is one page. Otherwise each page has some of the series, or of the groups, and is sorted.
//
// A series that is too long for one page goes on in the next. That needs Every, no Timezone, and only functions of a window's own
// points. An error ends the pages, and means that some are missing.
func (c *Client) AggregatePages(ctx context.Context, req *AggregateRequest) iter.Seq2[*Aggregates, error] {
	return pagesOf(ctx, c, req, func(scope Scope) (*Aggregates, error) {
		page := *req
		page.Scope = scope
		return c.Aggregate(ctx, &page)
	}, func(page *Aggregates) int { return len(page.Series) })
}

// AggregatesTogether is AggregatePages for several requests that share their range and their windows. A page has an answer to
// each, for the same times and the same values of the labels by. devices must select all that the requests do.
// Before each request, enough may end the page with the answers so far.
func (c *Client) AggregatesTogether(ctx context.Context, devices Scope, by []string, reqs []*AggregateRequest,
	enough func(page Scope, answers []*Aggregates) (bool, error),
) iter.Seq2[[]*Aggregates, error] {
	p := &pager{whole: devices, by: by, inRange: true, wholeDevices: true, step: reqs[0].pager().step}
	if slices.ContainsFunc(reqs, func(r *AggregateRequest) bool { return r.pager().step == 0 }) {
		p.step = 0
	}
	return pagesBy(ctx, c, p, func(scope Scope) (answers []*Aggregates, _ error) {
		for _, req := range reqs {
			if done, err := enough(scope, answers); done || err != nil {
				return answers, err
			}
			page := *req
			page.Within, page.Start, page.End, page.Snapshot = scope.Within, scope.Start, scope.End, scope.Snapshot
			page.PageBytes = (scope.PageBytes + len(reqs) - 1) / len(reqs)
			answer, err := c.Aggregate(ctx, &page)
			if err != nil {
				return nil, err
			}
			answers, scope.Snapshot = append(answers, answer), answer.Snapshot
		}
		return answers, nil
	}, func(page []*Aggregates) int { return len(page) })
}

// ChartPages is AggregatePages for charts. Each series must fit a page.
func (c *Client) ChartPages(ctx context.Context, req *ChartRequest) iter.Seq2[*Chart, error] {
	return pagesOf(ctx, c, req, func(scope Scope) (*Chart, error) { return c.Chart(ctx, req.with(scope)) }, func(page *Chart) int { return len(page.Lines) })
}

// StatesPages is AggregatePages for states. Each series must fit a page.
func (c *Client) StatesPages(ctx context.Context, req *StatesRequest) iter.Seq2[*States, error] {
	return pagesOf(ctx, c, req, func(scope Scope) (*States, error) {
		page := *req
		page.Scope = scope
		return c.States(ctx, &page)
	}, func(page *States) int { return len(page.Series) })
}

var errLoopEnded = errors.New("no more pages are wanted")

func pagesOf[Page any](ctx context.Context, c *Client, q Query, get func(Scope) (Page, error), length func(Page) int) iter.Seq2[Page, error] {
	return pagesBy(ctx, c, q.pager(), get, length)
}

// pagesBy leaves out the empty pages, unless there are no others.
func pagesBy[Page any](ctx context.Context, c *Client, fresh *pager, get func(Scope) (Page, error), length func(Page) int) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		var last, none Page
		p, yielded := *fresh, false
		p.client, p.ask = c, func(scope Scope) (err error) {
			if last, err = get(scope); err != nil || length(last) == 0 {
				return err
			}
			if yielded = true; !yield(last, nil) {
				return errLoopEnded
			}
			return nil
		}
		if err := p.run(ctx); err == nil && !yielded {
			yield(last, nil)
		} else if err != nil && !errors.Is(err, errLoopEnded) {
			yield(none, err)
		}
	}
}
