package verify

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/internal/sim/sheet"
)

// checkSheets judges the series that deletes take points from.
func checkSheets(r *Report, ops []*history.Op) {
	sheets, edits := map[string]*sheet.Sheet{}, map[string][]sheet.Op{}
	for _, op := range ops {
		if op.Sheet != nil && op.Disagrees != "" {
			r.fail(Erased, "%s: %s", describe(op), op.Disagrees)
		}
		if op.Kind == history.BadDelete && op.Status == 200 {
			r.fail(Unrefused, "%s", describe(op))
		} else if op.Kind == history.BadDelete && op.Status == 400 {
			r.Checked["refused deletes"]++ // the judge does not hear of it, and so finds any point that it took
		}
		if op.Edit == nil || op.Status == 409 { // a replacement that was overtaken must have done nothing
			continue
		}
		edit := *op.Edit
		if edit.Read == nil {
			edit.Call, edit.Return = op.Call, op.Return
		}
		switch {
		case edit.Read != nil:
			r.Checked["snapshots put in order with deletes"]++
		case edit.Replace != nil && edit.Answered && edit.Replace.Seen != nil:
			r.Checked["conditional replacements"]++
		case edit.Replace != nil && edit.Answered:
			r.Checked["replacements"]++
		case edit.Delete != nil && edit.Answered:
			r.Checked["deletes"]++
			r.Checked["points deleted"] += edit.Deleted[1]
			if op.Sheet.Twins > 0 {
				r.Checked["points deleted, of many fields"] += edit.Deleted[1]
			}
		}
		sheets[op.Sheet.Name], edits[op.Sheet.Name] = op.Sheet, append(edits[op.Sheet.Name], edit)
	}
	for _, name := range slices.Sorted(maps.Keys(sheets)) {
		if err := sheets[name].Judge(edits[name]); err != nil {
			r.fail(Deletes, "%v", err)
		}
	}
}
