package server

import "testing"

func TestConnectionsKeepWithinTheirShareOfMemory(t *testing.T) {
	const memory, longestLookUp = 256 << 20, 1 << 20
	limits := clientLimits(memory, 1<<20)
	if held := int64(limits.Open)*connectionBytes + 8*limits.HeaderBytes; held > memory/3 || limits.HeaderBytes <= longestLookUp {
		t.Errorf("%+v hold %d of %d bytes", limits, held, memory)
	}
	if limits := clientLimits(64<<30, 1024); limits.Open != 768 || limits.Kept != 576 {
		t.Errorf("1,024 descriptors give %+v", limits)
	}
}
