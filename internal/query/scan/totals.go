package scan

import "github.com/shardline/shardline/internal/model/series"

// OwnInputs returns the stored series of the line's device that give it its points.
func (l *Line) OwnInputs() (inputs []series.Series) {
	for i, s := range l.Inputs {
		if l.Item.Expr.Names(i) && l.Item.origins[i].with == "" {
			inputs = append(inputs, s)
		}
	}
	return inputs
}

// DeviceMatcher returns a function that reports whether a derived item is for the device of a series.
func (it *Item) DeviceMatcher() func(series.Series) bool {
	return Matcher([]string{fieldsOf(it.derived.Devices, nil)}, nil)
}
