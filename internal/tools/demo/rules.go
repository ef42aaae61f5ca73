package demo

// Rules has one of each kind. The worn turbine's bearing raises the alert.
const Rules = `rules:
  - name: hot_bearing
    alert: {devices: '{_measurement="scada"}', when: "bearing_temp - ambient_temp > 50 AND mode = 'RUN'", for: 10m}
  - name: ten_minutes
    store: {series: ['{_measurement="scada"}'], every: 10m, functions: [mean, max, stddev], into: scada_10m}
`
