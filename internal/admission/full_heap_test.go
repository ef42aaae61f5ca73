package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/base/sched"
)

// The heap is that of a node which was restarted with a --memory that its index alone fills.
func TestAFullHeapTakesNoMoreRequests(t *testing.T) {
	const ceiling = 50 << 20
	full := memory.Share{Most: ceiling, Spare: func() (int64, bool) { return 0, false }}
	request := limiter.Request{Client: "a", Cost: admission.Cost{Bytes: ceiling / 5}, Began: sched.Real.Now()}
	var broken error
	if permit, err := limiter.New(sched.Real, time.Second, full).Enter(t.Context(), request); err == nil {
		permit.Release()
		broken = fmt.Errorf("a request got %d MiB that the node does not have", request.Cost.Bytes>>20)
	}
	knownbug.Expect(t, "k21_past_memory", broken)
}
