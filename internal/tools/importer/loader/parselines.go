package loader

import (
	"bytes"
	"cmp"
	"maps"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/lineproto"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// hasStrings reports whether a node would find a string field in line protocol. A quote may also be part of a name or a tag.
func hasStrings(body []byte, precision time.Duration) (found bool) {
	if !bytes.ContainsRune(body, '"') {
		return false
	}
	var parser lineproto.Parser
	parser.Reset(new(batch.Builder), new(batch.Report), lineproto.Options{Precision: precision, SkipStrings: true, StoresStrings: func() bool {
		found = true
		return false
	}})
	parser.Parse(body, true)
	return found
}

// parseLines does with line protocol what a node would, and gives its points to the sender.
func (s *sender) parseLines(body []byte, opts client.WriteOptions, linesBefore int) error {
	database, err := series.ParseDatabase(opts.Database, "")
	if err != nil {
		return err
	}
	var (
		builder batch.Builder
		report  batch.Report
		parser  lineproto.Parser
	)
	parser.Reset(&builder, &report, lineproto.Options{Database: database, Precision: opts.Precision, StoresStrings: func() bool { return true }})
	parser.Parse(body, true)
	s.report.Refused += report.Refused
	for _, refusal := range report.First {
		s.report.list(linesBefore+refusal.Line, "%s: %s", refusal.Reason, cmp.Or(refusal.Message, refusal.Series))
	}
	for _, part := range builder.Split(1) {
		if err := s.addPart(&builder, part, linesBefore); err != nil {
			return err
		}
	}
	return s.flush()
}

func (s *sender) addPart(builder *batch.Builder, part batch.Part, linesBefore int) error {
	var col batch.Reader
	col.Reset(part.Data)
	for book, indexes := spell.Of(col.Strings()), builder.Indexes(part); col.Next(); {
		p := s.newPiece(series.Field(string(col.Name)), maps.Collect(series.Labels(string(col.Device))), len(col.T))
		p.Integer = col.Type == series.Integer
		for i, t := range col.T {
			line := linesBefore + builder.Origin(indexes[int(col.Ordinal)+i]).Line
			if !series.IsText(col.Name) {
				s.add(p, t, col.V[i], line)
				continue
			}
			text, err := book.String(col.V[i])
			if err != nil {
				return err
			}
			s.addText(p, t, text, line)
		}
	}
	return nil
}
