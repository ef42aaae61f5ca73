package worker

import (
	"testing"

	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/storage/home"
)

// A gateway takes a plan that bills a series and lists none for one that was dropped, and would ask again until its timeout.
func TestEndsAloneBillNoSeries(t *testing.T) {
	d := describer{req: &wire.ResolveRequest{Scan: &wire.ScanAsk{Enders: true}}}
	d.addEnds(&home.View{Ends: []int64{1, 2}})
	if bill := d.plan.Bill; len(d.plan.Ends) != 1 || bill.Series != 0 || bill.Bytes == 0 {
		t.Errorf("the plan has the ends %v and the bill %+v", d.plan.Ends, bill)
	}
}
