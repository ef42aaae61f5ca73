// Package plan turns what a request wants into questions to the store, and their answers into tables. It knows no syntax.
//
// A language translates a query into a Statement, or into Samples, of a Selection. A Session runs those at one snapshot: it finds the
// fewest charts and folds that answer them, and then fills, transforms, joins and pages the results. Where a result could be defined
// in several ways, it is InfluxDB's. The JSON API's requests are already questions to the store, but for their Windows.
package plan
