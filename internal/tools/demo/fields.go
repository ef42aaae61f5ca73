package demo

import "github.com/shardline/shardline/internal/api/admin"

// sensorUnits has the fields that are sent all the time. The slowest comes once a minute.
var sensorUnits = map[string]string{
	"power": "kW", "energy": "kWh", "rotor_speed": "rpm", "pitch": "°", "vibration": "g", "oil_pressure": "bar",
	"bearing_temp": "°C", "winding_temp": "°C", "ambient_temp": "°C", "air_temp": "°C",
	"wind_speed": "m/s", "wind_direction": "°", "quality": "",
}

var sentOnChange = []string{"mode", "alarm", "status", "running"}

// Fields returns the hold and the unit of each field, for the cluster to store.
func Fields() *admin.FieldChanges {
	var fields []admin.FieldChange
	for name, unit := range sensorUnits {
		fields = append(fields, admin.FieldChange{Name: name, Hold: new("5m"), Unit: &unit})
	}
	for _, name := range sentOnChange {
		fields = append(fields, admin.FieldChange{Name: name, Hold: new("forever")})
	}
	return &admin.FieldChanges{Fields: fields}
}
