package machine

import (
	"testing"
	"time"
)

func TestUptimeGrowsByTheTimeThatPasses(t *testing.T) {
	const pause = 20 * time.Millisecond
	began := time.Now()
	boot, before := Uptime()
	time.Sleep(pause)
	again, after := Uptime()
	if passed := time.Since(began); boot == "" || again != boot || after-before < pause || after-before > passed {
		t.Errorf("in %v, boot %q at %v became %q at %v", passed, boot, before, again, after)
	}
}
