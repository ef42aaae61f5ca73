package plan

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// Measurement is the names that the series with the same SourceLabels have. An absent label is empty, and each list is sorted.
type Measurement struct {
	Database string   `json:"database"`
	Policy   string   `json:"policy"`
	Name     string   `json:"name"`
	Labels   []string `json:"labels"`
	Numbers  []string `json:"numbers"`
	Text     []string `json:"text"`
}

// Measurements sorts some series, or their reductions, into their measurements.
func Measurements(all []series.Series) []Measurement {
	bySource := map[[3]string][]series.Series{}
	for _, one := range all {
		source := [...]string{one.ValueOf(series.DatabaseLabel), one.ValueOf(series.PolicyLabel), one.ValueOf(series.MeasurementLabel)}
		bySource[source] = append(bySource[source], one)
	}
	found := []Measurement{}
	for _, source := range slices.SortedFunc(maps.Keys(bySource), func(a, b [3]string) int { return slices.Compare(a[:], b[:]) }) {
		m := Measurement{source[0], source[1], source[2], []string{}, []string{}, []string{}}
		for _, one := range bySource[source] {
			for label := range Tags(one.Device) {
				m.Labels = append(m.Labels, label)
			}
			if series.IsText(one.Name) {
				m.Text = append(m.Text, series.Field(one.Name))
			} else {
				m.Numbers = append(m.Numbers, one.Name)
			}
		}
		for _, names := range []*[]string{&m.Labels, &m.Numbers, &m.Text} {
			slices.Sort(*names)
			*names = slices.Compact(*names)
		}
		found = append(found, m)
	}
	return found
}
