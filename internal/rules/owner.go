package rules

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// own returns the results that the rule may store or erase. It rejects the others, if they have points.
func (r *round) own(results []result) []result {
	var (
		device series.Device
		unfit  error // of that
	)
	return slices.DeleteFunc(results, func(res result) bool {
		if res.series.Device != device {
			device = res.series.Device
			_, unfit = series.New(r.Name, labelsOf(device))
		}
		err := unfit
		if err == nil && len(res.series.Name) > series.MaxNameBytes {
			err = series.CheckName([]byte(res.series.Name))
		}
		if err != nil && len(res.points) > 0 {
			r.reject(res, fmt.Errorf("its results cannot be stored, as %w", err))
		}
		return err != nil
	})
}
