package chart

import (
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// Others is what a Reduction does with the labels that it does not keep.
type Others uint8

// The zero Others leaves every label as it is.
const (
	DropOthers  Others = iota + 1
	BlankOthers        // they stay, with the value "_"
)

// Reduction strips listed series down to what a look-up wants to know, on the nodes that hold them.
// Series that become equal are listed once, so a fleet's few sensor names fit any limit.
// Its zero value changes nothing.
type Reduction struct {
	DropName bool
	Keep     []string // labels
	Others   Others
	// Types has a listing end each name with the series.Type.Mark of its series. Reducer leaves that to its caller.
	Types bool
}

// Apply appends the distinct reductions of some series to dst, which may share their memory.
func (r Reduction) Apply(dst, all []series.Series) []series.Series {
	if !r.DropName && r.Others == 0 {
		return append(dst, all...)
	}
	reduce, seen := r.Reducer(), map[series.Series]bool{}
	for _, s := range all {
		s = reduce(s)
		if !seen[s] {
			seen[s], dst = true, append(dst, s)
		}
	}
	return dst
}

// Reducer returns a function that reduces one series after another.
func (r Reduction) Reducer() func(series.Series) series.Series {
	const remembered = 16 << 10
	devices := map[series.Device]series.Device{}
	return func(s series.Series) series.Series {
		if r.DropName {
			s.Name = ""
		}
		if r.Others == 0 {
			return s
		}
		reduced, known := devices[s.Device]
		if !known {
			if len(devices) == remembered {
				clear(devices)
			}
			reduced = r.device(s.Device)
			devices[s.Device] = reduced
		}
		return series.Series{Name: s.Name, Device: reduced}
	}
}

func (r Reduction) device(d series.Device) series.Device {
	labels := map[string]string{}
	for name, value := range series.Labels(d) {
		if slices.Contains(r.Keep, name) {
			labels[name] = value
		} else if r.Others == BlankOthers {
			labels[name] = "_"
		}
	}
	return series.NewDevice(labels)
}
