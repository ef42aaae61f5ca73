package state

import (
	"runtime"
	"testing"
)

func TestReceiptsTakeAboutTheirPrice(t *testing.T) {
	const kept = 50_000
	var rs receipts
	before := liveHeap()
	for index := range uint64(5 * kept) {
		rs.add(&Receipt{ID: WriteID{Low: index}, Index: index + kept})
		rs.forget(index)
	}
	if each := (liveHeap() - before) / kept; each > receiptBytes*5/4 || each < receiptBytes*2/3 {
		t.Errorf("a receipt takes %d bytes", each)
	}
	runtime.KeepAlive(rs)
}
