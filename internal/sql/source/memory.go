package source

import (
	"unsafe"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/sql/value"
)

// Memory is the budget for all that is read from the cluster.
type Memory interface {
	value.Memory
	// PageBytes is how large a page should now be at most.
	PageBytes() int
}

// These are about the sizes of what the client decodes.
const (
	numberBytes = 8
	textBytes   = 16  // beside its own
	labelsBytes = 400 // of a small map
	nameBytes   = 128 // in a table, with its column
)

func textsBytes(lists ...[]string) (bytes int) {
	for _, texts := range lists {
		for _, text := range texts {
			bytes += textBytes + len(text)
		}
	}
	return bytes
}

func seriesBytes(s client.Series) int {
	bytes := labelsBytes + len(s.Name)
	for name, text := range s.Labels {
		bytes += 2*textBytes + len(name) + len(text)
	}
	return bytes
}

func pointsBytes(p client.Points) int { return numberBytes*(len(p.T)+len(p.V)) + textsBytes(p.Text) }

// AggregatesBytes is about the size of some answers, with the functions that SQL asks for.
func AggregatesBytes(answers ...*client.Aggregates) (bytes int) {
	for _, answer := range answers {
		for i := range answer.Series {
			w := &answer.Series[i]
			numbers := len(w.T) + len(w.Count) + len(w.Sum) + len(w.Mean) + len(w.TimeWeightedMean) + len(w.Energy) +
				2*(len(w.MinT)+len(w.MaxT)+len(w.FirstT)+len(w.LastT))
			bytes += int(unsafe.Sizeof(*w)) + seriesBytes(w.Series) + numberBytes*numbers + textsBytes(w.FirstText, w.LastText)
		}
	}
	return bytes
}

func chartBytes(chart *client.Chart) (bytes int) {
	for _, line := range chart.Lines {
		bytes += int(unsafe.Sizeof(line)) + seriesBytes(line.Series) + 2*numberBytes*len(line.T)
	}
	return bytes
}

func statesBytes(states *client.States) (bytes int) {
	for _, line := range states.Series {
		bytes += int(unsafe.Sizeof(line)) + seriesBytes(line.Series) + 3*numberBytes*len(line.Start) + textsBytes(line.Text)
	}
	return bytes
}

func schemaBytes(measurements []client.Measurement) (bytes int) {
	for _, m := range measurements {
		bytes += labelsBytes + nameBytes*(len(m.Labels)+len(m.Numbers)+len(m.Text)) + textsBytes(m.Labels, m.Numbers, m.Text)
	}
	return bytes
}
