package chart

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// ParseHold reads a field's hold: a positive duration with its unit, or forever. An empty text is none, which is zero.
func ParseHold(text string) (int64, error) {
	switch text {
	case "":
		return 0, nil
	case "forever":
		return cluster.HoldForever, nil
	}
	hold, err := ParseDuration(text)
	if err != nil || hold <= 0 || int64(hold) == cluster.HoldForever {
		return 0, fmt.Errorf("%.64q is neither forever nor a positive duration such as 90s, 10m or 1d", text)
	}
	return int64(hold), nil
}

// FormatHold writes a hold as ParseHold reads it.
func FormatHold(hold int64) string {
	if hold == cluster.HoldForever {
		return "forever"
	}
	var text strings.Builder
	rest := time.Duration(hold)
	for _, unit := range []string{"d", "h", "m", "s", "ms", "us", "ns"} {
		if length := durationUnits[unit]; rest >= length {
			text.WriteString(strconv.FormatInt(int64(rest/length), 10) + unit)
			rest %= length
		}
	}
	return text.String()
}

// Fields is what the cluster had been told about some fields at a snapshot, sorted by name.
type Fields struct {
	Snapshot string
	Fields   []cluster.Field
}
