package worker

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
)

// homeFold divides a home group's series into stretches. It folds those that are here, in heads or levels, and puts the others
// in batches. For a quote it does all that but the folding, so the price is that of the very work.
type homeFold struct {
	*foldTask
	quote   wire.Quote
	batches batcher
	stored  storedRuns
	ends    endPicker

	at         wire.GroupAsk
	members    []member
	operandIDs map[series.Series]uint32
	views      map[uint32]*home.View        // by ID, of the members at hand
	named      map[series.Series]*home.View // the same, if the plan cuts lines, and their enders

	// The group and the series at work.
	group  uint32
	view   home.View
	fields [1 + fold.MaxOperands]field
	here   fold.Size
	kind   batchKind
	spans  []stitch.Piece // of refs
}

func (t *foldTask) answerHome(ask *wire.FoldAsk) ([]byte, error) {
	w, h := t.worker, &homeFold{foldTask: t, batches: batcher{plan: t.plan}}
	h.at = wire.GroupAsk{Group: ask.Group, Index: ask.Index, Generation: ask.Generation}
	sel := home.Selection{
		Selectors: t.selectors, First: t.spec.Start, Last: t.spec.Last(), Exact: ask.Exact, Layout: ask.Layout, MaxSeries: wire.MaxAggregateSeries,
		Generation: ask.Generation, Kinds: (*series.Kinds)(&t.Kinds),
	}
	if t.plan.Stored() {
		h.stored.begin(&t.spec, w.cfg.Sides)
	}
	patience, cancel := w.rt.WithTimeout(t.ctx, catchUpTime)
	defer cancel()
	if err := w.awaitIndex(patience, wire.GroupAt{Group: ask.Group, Index: ask.Index, Layout: ask.Layout}); err != nil {
		return nil, err
	}
	apart := t.plan.Apart
	t.dry = t.Quote && (!apart || !t.plan.Stored() || !t.spec.Aggregation.OnlyEnds()) // ends take no longer to fold than to price
	err := t.run(func() error {
		if err := h.list(sel); err != nil {
			return err
		}
		if err := h.addAll(ask.Lone); err != nil || !t.dry || !apart || !h.isSlight() {
			return err
		}
		t.bytes.Add(-h.quote.Bytes)
		t.dry, h.quote, h.batches = false, wire.Quote{Layout: h.quote.Layout, Text: h.quote.Text}, batcher{plan: t.plan}
		return h.addAll(nil)
	})
	if err != nil || t.dry {
		return wire.Encode(&h.quote), err
	}
	for i := len(t.out.Groups) - 1; i > 0; i-- {
		if t.out.Groups[i].Device == t.out.Groups[i-1].Device {
			t.out.Groups[i].Device = wire.SameDevice
		}
	}
	if h.quote.Folded = wire.Encode(&t.out); t.Quote {
		return wire.Encode(&h.quote), nil
	}
	return h.quote.Folded, nil
}

// isSlight reports whether a quote is for so little that folding at once costs less than another round.
func (h *homeFold) isSlight() bool {
	const mostBytes, mostTime = 32 << 10, 300 * time.Microsecond
	q := &h.quote
	return q.Bytes+q.Apart.Bytes+q.Apart.ItemBytes <= mostBytes && wire.WorkTime(q.Work) <= mostTime
}

// patchOf begins a stretch of a series of the group at work.
func (h *homeFold) patchOf(id uint32) wire.Patch { return wire.Patch{Group: h.group, ID: id} }

// member is a series to fold.
type member struct {
	id, group uint32
	name      string
	device    series.Device
}

// list finds the members, in the order of their groups.
func (h *homeFold) list(sel home.Selection) error {
	places, groupOf := map[series.Series]uint32{}, h.plan.Grouper()
	h.named = map[series.Series]*home.View{}
	h.operandIDs, h.views = map[series.Series]uint32{}, map[uint32]*home.View{}
	sel.NamesOnly, sel.Visit = true, func(views []home.View) {
		if n := len(h.members); h.plan.Apart && n+len(views) > cap(h.members) { // append would grow them by only a quarter
			h.members, h.out.Groups = slices.Grow(h.members, n+len(views)), slices.Grow(h.out.Groups, n+len(views))
		}
		for i := range views {
			id, s := views[i].ID, views[i].Series
			if slices.Contains(h.plan.Operands, fold.Operand{Field: s.Name}) {
				h.operandIDs[s] = id
			}
			if !h.plan.Folds(s.Name) {
				continue
			}
			h.quote.Text = h.quote.Text || series.IsText(s.Name)
			name := groupOf(s)
			at, known := places[name]
			if !known {
				if at, h.out.Groups = uint32(len(h.out.Groups)), append(h.out.Groups, name); !h.plan.Apart {
					places[name] = at
				}
			}
			h.members = append(h.members, member{id, at, s.Name, s.Device})
		}
	}
	reading, err := h.matching.read(h.ctx, &h.at, &sel, &h.core, func() bool { return h.Quote && len(h.members) > 0 })
	if tooManyMatches(err) {
		return wire.TooManySeries(sel.MaxSeries)
	}
	if err == nil {
		h.quote.Layout = reading.Layout
	}
	slices.SortStableFunc(h.members, func(a, b member) int { return cmp.Compare(a.group, b.group) })
	return err
}

// viewsAtOnce is how many members are read together. All of a large group's heads would take much memory.
const viewsAtOnce = 128

// readViews replaces the views with those of some members, their operands and their enders.
func (h *homeFold) readViews(members []member) error {
	sel := home.Selection{IDs: h.ids[:0], First: h.spec.Start, Last: h.spec.Last(), Layout: h.quote.Layout, KeepSealed: h.KeepSealed, Arena: &h.arena}
	sel.OnlyLast = h.plan.Stored() && h.plan.Single() && h.plan.Functions == chart.SetOf(chart.Last)
	if h.plan.CutsLines() { // enders go by name, so the group must know which devices the snapshot gives it
		sel.Generation = h.at.Generation
	}
	for _, m := range members {
		sel.IDs = append(sel.IDs, m.id)
		if h.plan.CutsLines() {
			sel.Exact = append(sel.Exact, series.Series{Name: m.name, Device: m.device}.Enders()...)
		}
		for _, o := range h.plan.Operands {
			if id, ok := h.operandIDs[series.Series{Name: o.Field, Device: m.device}]; ok {
				sel.IDs = append(sel.IDs, id)
			}
		}
	}
	h.ids, sel.Twins = sel.IDs, h.Ticket.Twins
	h.core.turn.prepare(&sel)
	reading, err := h.worker.cfg.Home.ReadOnCore(h.ctx, h.at.Group, h.at.Index, &sel, h.core.without)
	clear(h.views)
	clear(h.named)
	for i := 0; err == nil && i < len(reading.Views); i++ {
		h.views[reading.Views[i].ID] = &reading.Views[i]
		if h.plan.CutsLines() {
			h.named[reading.Views[i].Series] = &reading.Views[i]
		}
	}
	return err
}

func (h *homeFold) addMember(k int) error {
	if k%viewsAtOnce == 0 {
		if err := h.readViews(h.members[k:min(k+viewsAtOnce, len(h.members))]); err != nil {
			return err
		}
	}
	if view := h.views[h.members[k].id]; view != nil {
		before := h.batches.bytes
		if err := h.add(view); err != nil {
			return err
		}
		if err := h.charge(2 * (h.batches.bytes - before)); err != nil { // they go to the gateway, and on to their holders
			return err
		}
	}
	if h.spec.Aggregation.OnlyEnds() && h.plan.Stored() && k%viewsAtOnce > 0 {
		return nil
	}
	return h.pause()
}

// charge adds to the quote's bytes. No memory has been reserved for a quote, so it ends as soon as it is sure to be refused.
func (h *homeFold) charge(bytes int) error {
	h.quote.Bytes += int64(bytes)
	if h.Quote && h.bytes.Add(int64(bytes)) > chart.BudgetBytes {
		return wire.TooLargeToPrice()
	}
	return nil
}

func (h *homeFold) addAll(lone []uint64) error {
	next := 0
	if !h.dry {
		h.out.Sheets = slices.Grow(h.out.Sheets, len(h.out.Groups))
	}
	for i, name := range h.out.Groups {
		var hash uint64
		if h.kind.lone = h.plan.Apart; !h.kind.lone {
			hash = wire.GroupHash(name)
			_, h.kind.lone = slices.BinarySearch(lone, hash)
		}
		h.group, h.here = uint32(i), fold.Size{}
		first := next
		for ; next < len(h.members) && h.members[next].group == h.group; next++ {
			if err := h.addMember(next); err != nil {
				return err
			}
		}
		h.closeGroup(h.group)
		size := h.batches.closeGroup()
		if h.here.Stretches > 0 {
			size.Add(h.plan.Sheet(h.here))
		}
		if size.Stretches > 0 && h.plan.Apart {
			(*fold.Price)(&h.quote.Apart).Add(h.plan, size, true)
		} else if size.Stretches > 0 {
			h.quote.Groups = append(h.quote.Groups, wire.QuotedGroup{Hash: hash, Series: int64(next - first), Size: wire.FoldSize(size)})
		}
		if i > 0 && name.Device == h.out.Groups[i-1].Device {
			name.Device = wire.SameDevice
		}
		if err := h.charge(len(name.Name) + len(name.Device)); err != nil {
			return err
		}
	}
	h.out.Batches = h.batches.finish()
	for i := range h.out.Batches {
		h.quote.Away += h.out.Batches[i].Work
		files := h.out.Batches[i].Files
		if at := slices.IndexFunc(files, func(f cluster.FileRef) bool { return f.Offloaded() }); at >= 0 {
			h.quote.Offloaded = files[at : at+1]
		}
	}
	if !h.dry {
		sched.Spend(h.worker.rt, wire.WorkTime(h.quote.Work))
	}
	return nil
}
