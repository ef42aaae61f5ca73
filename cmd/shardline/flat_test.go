package main

import (
	"testing"
	"time"
)

func TestOnlyAnOffsetIsSentAsOne(t *testing.T) {
	for name, want := range map[string]string{"+0100": "+01:00", "+01:00": "+01:00", "CET": "CET", "Local": "Local", "/zones/Vienna": "/zones/Vienna"} {
		if got := zoneName(time.FixedZone(name, 3600)); got != want {
			t.Errorf("%s is sent as %s, want %s", name, got, want)
		}
	}
}
