package batch

import (
	"fmt"
	"runtime"
	"testing"
)

// A request leases Bytes. What it holds must be near that, and its garbage in proportion.
func TestARequestTakesAboutItsPrice(t *testing.T) {
	for _, shape := range []struct{ devices, fields, lines int }{{1, 50, 6000}, {1, 1, 100_000}, {60_000, 1, 1}, {500, 60, 3}, {1, 50_000, 1}} {
		devices, names := make([][]byte, shape.devices), make([][]byte, shape.fields)
		for i := range devices {
			devices[i] = fmt.Appendf(nil, "id\xff%d\xff", i)
		}
		for i := range names {
			names[i] = fmt.Append(nil, "f", i)
		}
		ids, values := make([]NameID, shape.fields), make([]float64, shape.fields)
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		var b Builder
		for i, name := range names {
			ids[i], values[i] = b.Name(name), 1/float64(i+3)
		}
		for line := range shape.lines * shape.devices {
			b.BeginLine(b.Device(devices[line%shape.devices]), line)
			b.AddFields(ids, int64(line), values)
		}
		parts := b.Split(16)
		runtime.GC()
		runtime.ReadMemStats(&after)
		price := float64(b.Bytes())
		held, allocated := (float64(after.HeapAlloc)-float64(before.HeapAlloc))/price, float64(after.TotalAlloc-before.TotalAlloc)/price
		t.Logf("%+v holds %.2f times its price, and allocates %.2f times", shape, held, allocated)
		if held > 1.5 || allocated > 3 {
			t.Errorf("%+v is underpriced", shape)
		}
		runtime.KeepAlive([]any{parts, devices, names, ids, values})
	}
}
