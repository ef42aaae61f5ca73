package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/check/ruled"
)

const (
	ruledDevices = 4
	// Late points and deletes lie up to ruledPast before a run, or within that much of ruledHistory before, which rules treat apart.
	ruledPast, ruledHistory = time.Minute, time.Hour
	// settling is three times what results may take to follow their points. The time is not what is judged.
	settling = 3 * time.Minute
)

// ruling applies rules to devices that get live points, late ones and deletes.
type ruling struct {
	client  *Client
	rules   ruled.Rules
	first   int64 // the earliest time of a recent point
	applied atomic.Bool
}

func (l *Load) startRules(ctx context.Context) {
	l.ruling = &ruling{client: l.client, rules: ruled.Rules(l.run), first: time.Now().Add(-ruledPast).UnixNano()}
	l.every(ctx, 500*time.Millisecond, 1, func(ctx context.Context) { l.ruling.apply(ctx) })
	l.every(ctx, 300*time.Millisecond, 4, l.ruling.change)
}

// ask makes a request that is not recorded, with the node's own token.
func (r *ruling) ask(ctx context.Context, method, path string, request any) (_ []byte, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	body, err := json.Marshal(request)
	must(err)
	response, answer, err := r.client.roundTrip(ctx, r.client.pick(), method, path, http.Header{"Content-Type": {"application/json"}}, body)
	return answer, err == nil && response.status == http.StatusOK
}

func (r *ruling) apply(ctx context.Context) (applied bool) {
	if !r.applied.Load() {
		_, applied = r.ask(ctx, http.MethodPut, "/api/v1/rules", map[string]string{"file": r.rules.File()})
		r.applied.Store(applied)
	}
	return r.applied.Load()
}

func (r *ruling) send(method, path string, header http.Header, body []byte) bool {
	op := &history.Op{Question: history.Question{Kind: history.RuledChange, Method: method}}
	r.client.send(r.client.pick(), sheetDecoder(func(*history.Op, reply, []byte) error { return nil }), op, path, header, body)
	return op.Status == http.StatusOK || op.Status == http.StatusNoContent
}

// write gives each device a point, at a time and with a level that a function chooses.
func (r *ruling) write(method string, point func() (t int64, level int)) bool {
	var body []byte
	for device := range ruledDevices {
		t, level := point()
		body = fmt.Appendf(body, "%s,ruled=%s,device=%d %s=%d,flow=%d %d\n", ruled.Measurement, r.rules, device, ruled.Level, level, t%1000, t)
	}
	return r.send(method, "/api/v2/write", nil, body)
}

func (r *ruling) change(context.Context) {
	now := time.Now().UnixNano()
	earlier := func() int64 {
		if rand.IntN(3) == 0 {
			return r.first - int64(ruledHistory) + rand.Int64N(int64(ruledPast))
		}
		return now - rand.Int64N(now-r.first)>>rand.IntN(4)
	}
	level := func() int { return rand.IntN(3 * ruled.Limit) }
	switch choice := rand.IntN(10); {
	case choice < 6:
		r.write("live points under rules", func() (int64, int) { return now, level() })
	case choice < 9:
		r.write("late points under rules", func() (int64, int) { return earlier(), level() })
	default:
		start := earlier()
		body, err := json.Marshal(map[string]any{
			"series": []string{fmt.Sprintf(`{_measurement=%q,ruled=%q,device="%d"}`, ruled.Measurement, r.rules, rand.IntN(ruledDevices))},
			"start":  start, "end": min(now, start+rand.Int64N(5e9)) + 1,
		})
		must(err)
		r.send("deletes under rules", deletePath, http.Header{"Content-Type": {"application/json"}}, body)
	}
}

// finish ends every episode, and then waits until the results at some snapshot are those of its raw points. It records the last verdict.
func (r *ruling) finish(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settling)
	defer cancel()
	end := time.Now().UnixNano()
	for !r.apply(ctx) || !r.write("live points under rules", func() (int64, int) { return end, 0 }) {
		if !sleep(ctx, 200*time.Millisecond) {
			return errors.New("the rules could not be applied, or their last points written")
		}
	}
	var verdict *history.Op
	for (verdict == nil || verdict.Disagrees != "") && sleep(ctx, time.Second) {
		op := &history.Op{Question: history.Question{Kind: history.RuledRead}, Call: r.client.Record.Now(), Final: true, Status: http.StatusOK}
		body, ok := r.ask(ctx, http.MethodPost, "/api/v1/export", map[string]any{"series": []string{r.rules.Selector()}, "start": int64(math.MinInt64)})
		if lines, err := exportedLines(body); ok && err == nil {
			if op.Compared, err = r.rules.Judge(lines); err != nil {
				op.Disagrees = err.Error()
			}
			op.ID, op.Return, verdict = int(r.client.lastOp.Add(1)), r.client.Record.Now(), op
		}
	}
	if verdict == nil {
		return errors.New("the results of the rules could not be read")
	}
	r.client.Record.Op(verdict)
	return nil
}

// FinishRules follows Finish, and does nothing if the run has no rules.
func (l *Load) FinishRules(ctx context.Context) error {
	if l.ruling == nil {
		return nil
	}
	return l.ruling.finish(ctx)
}
