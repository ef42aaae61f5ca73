package load

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/url"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/sim/sheet"
)

// replaceInSheet makes some replacements depend on a snapshot, as a rename does.
func (l *Load) replaceInSheet(s *edited, r sheet.Replace) {
	rows, times := s.Rows(r)
	query := url.Values{}
	if times != nil {
		query = url.Values{"start": {fmt.Sprint(times.Start)}, "end": {fmt.Sprint(times.End)}}
	}
	if rand.IntN(4) == 0 {
		var raw sheetAnswer
		whole := map[string]any{"series": []string{s.Selector()}, "start": s.Base, "end": s.Time(sheet.Blocks * s.Width), "points": sheet.Blocks * s.Width}
		if !l.askSheet(s, &history.Op{Question: history.Question{Kind: history.SheetRead}}, "/api/v1/chart", whole, func(op *history.Op, got reply, body []byte) error {
			if err := raw.accept(op, got, body); err != nil {
				return err
			}
			lines, _ := raw.lines()
			tags, err := s.Decode(lines)
			r.Seen = &tags[r.Device]
			return err
		}) {
			return
		}
		query.Set("unchanged_since", raw.Snapshot)
	}
	var body bytes.Buffer
	w := arrowio.NewWriter(&body, arrowio.Header{})
	for i := range rows {
		must(w.WriteLine(&rows[i]))
	}
	must(w.Close())
	op := &history.Op{Question: history.Question{Kind: history.Delete}, Edit: &sheet.Op{Replace: &r}}
	l.askSheet(s, op, "/api/v1/admin/replace?"+query.Encode(), body.Bytes(), func(op *history.Op, _ reply, _ []byte) error {
		op.Edit.Answered = true
		return nil
	})
}
