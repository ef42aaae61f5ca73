package chart

import (
	"time"

	"github.com/prometheus/common/model"
)

// ParseDuration reads Go's durations, such as 1.5h, and Prometheus', which add d, w and y. None is negative.
func ParseDuration(text string) (time.Duration, error) {
	if d, err := time.ParseDuration(text); err == nil && d >= 0 {
		return d, nil
	}
	d, err := model.ParseDuration(text)
	return time.Duration(d), err
}
