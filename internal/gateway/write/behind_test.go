package write

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

func TestARefusalKeepsItsReasonWhateverItsWords(t *testing.T) {
	both := cluster.Erased | cluster.NoneStored
	for _, sent := range []*cluster.Error{
		cluster.Errorf(cluster.Overloaded, "other words, and %s", home.StillErasing).Because(both),
		cluster.Errorf(cluster.Overloaded, "from release 0.6.1%s: %s", home.NoneStored, home.SenderHasLeft),
	} {
		data, _ := sent.MarshalMsg(nil)
		got := new(cluster.Error)
		if _, err := got.UnmarshalMsg(data); err != nil {
			t.Fatal(err)
		}
		if whole, half := reasonOf(mayBeStored(got)), reasonOf(mayBeStored(partlyStored(got))); whole != both || half != cluster.Erased {
			t.Errorf("%q has the reasons %b, and %b for a half", got, whole, half)
		}
	}
}
