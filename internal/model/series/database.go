package series

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
)

// DefaultPolicy is the retention policy that series without PolicyLabel belong to.
const DefaultPolicy = "autogen"

// Unnamed is InfluxQL's database for series without DatabaseLabel, and its measurement for those without MeasurementLabel.
const Unnamed = "_none"

// Database is where an Influx client puts or seeks its series, as the values of DatabaseLabel and PolicyLabel.
// An empty value is no label.
type Database struct{ Name, Policy string }

// ParseDatabase reads a db or bucket, which is DB or DB/POLICY, and a retention policy that is given apart.
// Either may be empty. Writes, imports and InfluxQL all go through it, so that they agree on the labels.
func ParseDatabase(bucket, policy string) (Database, error) {
	name, afterSlash, _ := strings.Cut(bucket, "/")
	d := Database{Name: name, Policy: cmp.Or(afterSlash, policy)}
	switch {
	case name == "" && bucket != "":
		return Database{}, errors.New("no database comes before the slash")
	case policy != "" && policy != d.Policy:
		return Database{}, fmt.Errorf("it has the retention policy %.64q, and %.64q is given too", afterSlash, policy)
	case d.Policy == DefaultPolicy:
		d.Policy = ""
	}
	for _, l := range d.AppendLabels(nil) {
		if CheckName(l.Value) != nil {
			return Database{}, fmt.Errorf("a database or retention policy must be UTF-8 of at most %d bytes", MaxNameBytes)
		}
	}
	return d, nil
}

// AppendLabels appends the labels that the database gives its series.
func (d Database) AppendLabels(dst []RawLabel) []RawLabel {
	if d.Name != "" {
		dst = append(dst, RawLabel{[]byte(DatabaseLabel), []byte(d.Name)})
	}
	if d.Policy != "" {
		dst = append(dst, RawLabel{[]byte(PolicyLabel), []byte(d.Policy)})
	}
	return dst
}

// Label returns the device with the database's labels, which it must not have yet.
func (d Database) Label(device Device) (Device, error) {
	if d == (Database{}) {
		return device, nil
	}
	labels := d.AppendLabels(nil)
	for n, v := range Labels(device) {
		labels = append(labels, RawLabel{[]byte(n), []byte(v)})
	}
	labeled, err := AppendDevice(nil, labels)
	return string(labeled), err
}

// Bucket returns DB/POLICY, or DB for the default policy.
func (d Database) Bucket() string {
	if d.Policy == "" {
		return d.Name
	}
	return d.Name + "/" + d.Policy
}

// Bucket returns that of a device's database.
func Bucket(d Device) string {
	return Database{Value(d, DatabaseLabel), Value(d, PolicyLabel)}.Bucket()
}
