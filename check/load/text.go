package load

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/shardline/shardline/check/history"
)

const (
	entryPoints = 8 // of one write
	// Entries are written in a shuffled order within each page, so that many are late. A page is a series.
	pageEntries  = 64
	logbookStart = 1_700_000_000e9
)

// logbook writes text whose strings follow from their times. So any answer can be judged by itself, and by the writes that
// were acknowledged before it began.
type logbook struct {
	*Load
	lock         sync.Mutex
	entries      int
	acknowledged []int // since the page began
}

func stringAt(point int) string {
	if point%4 == 0 {
		return "RUN"
	}
	return fmt.Sprint("alarm number ", point)
}

func (b *logbook) act(context.Context) {
	if !b.client.Grid.Load() {
		return
	}
	b.lock.Lock()
	page, entry := b.entries/pageEntries, b.entries*27%pageEntries
	if b.entries++; entry == 0 {
		b.acknowledged = nil
	}
	b.lock.Unlock()

	name := fmt.Sprintf("%s-%d", b.run, page)
	var lines []byte
	for point := entry * entryPoints; point < (entry+1)*entryPoints; point++ {
		lines = fmt.Appendf(lines, "text,logbook=%s mode=%q %d\n", name, stringAt(point), logbookStart+int64(point))
	}
	write := &history.Op{Question: history.Question{Kind: history.Derived, Method: "text write"}}
	b.client.writing.RLock()
	b.client.send(b.client.pick(), sheetDecoder(func(*history.Op, reply, []byte) error { return nil }), write, "/write", nil, lines)
	b.client.writing.RUnlock()

	b.lock.Lock()
	var due []int
	if (b.entries-1)/pageEntries == page {
		if write.Status == http.StatusNoContent {
			b.acknowledged = append(b.acknowledged, entry)
		}
		due = slices.Clone(b.acknowledged)
	}
	b.lock.Unlock()

	request := fmt.Appendf(nil, `{"series":["{logbook='%s'}"],"start":%d,"end":%d}`, name, int64(logbookStart), int64(logbookStart+pageEntries*entryPoints))
	judge := sheetDecoder(func(op *history.Op, _ reply, body []byte) (err error) {
		op.Disagrees, err = judgeStates(body, due)
		return err
	})
	read := &history.Op{Question: history.Question{Kind: history.Derived, Method: "text"}}
	b.client.send(b.client.pick(), judge, read, "/api/v1/states", http.Header{"Content-Type": {"application/json"}}, request)
}

// judgeStates wants the right string at each time, only whole entries, and all that are due. Neighbouring points may be far
// apart, but never have one string, so each begins a state.
func judgeStates(body []byte, due []int) (wrong string, _ error) {
	var answer struct {
		Series []struct {
			Start []int64
			V     []string
		}
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return "", err
	}
	seen := map[int]int{}
	for _, entry := range due {
		seen[entry] = 0
	}
	for _, s := range answer.Series {
		for i, t := range s.Start {
			point := int(t - logbookStart)
			if seen[point/entryPoints]++; i >= len(s.V) || s.V[i] != stringAt(point) {
				return fmt.Sprintf("the string at %d is not %q", t, stringAt(point)), nil
			}
		}
	}
	for entry, points := range seen {
		if points != entryPoints {
			return fmt.Sprintf("it has %d of the %d points of write %d", points, entryPoints, entry), nil
		}
	}
	return "", nil
}
