package write

import "github.com/shardline/shardline/internal/format/batch"

// Regroup returns the points of some parts as parts for so many groups.
func Regroup(parts []batch.Part, groups int) []batch.Part {
	var b batch.Builder
	addAll(&b, parts, func() {})
	return b.Split(groups)
}

// byDevice returns a write for each device of the parts.
func byDevice(parts []batch.Part) (writes [][]batch.Part) {
	var b batch.Builder
	end := func() {
		if b.Points() > 0 {
			writes = append(writes, b.Split(parts[0].Modulus))
			b.Reset()
		}
	}
	addAll(&b, parts, end)
	end()
	return writes
}

func addAll(b *batch.Builder, parts []batch.Part, beforeDevice func()) {
	var r batch.Reader
	for _, part := range parts {
		for r.Reset(part.Data); r.Next(); {
			if r.NewDevice {
				beforeDevice()
			}
			b.AddColumn(string(r.Device), string(r.Name), r.T, r.V, 1)
		}
	}
}
