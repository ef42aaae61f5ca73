# Grafana's data source for Shardline. docs/reference/influxql.md says where this file goes.
apiVersion: 1
datasources:
  - name: Shardline
    uid: shardline
    type: influxdb
    access: proxy
    url: http://127.0.0.1:8400 # any node, or a load balancer before them
    user: grafana # any name will do
    jsonData:
      version: InfluxQL
      httpMode: POST
      dbName: _none # the writes' db or bucket; _none is for series without one
    secureJsonData:
      password: $SHARDLINE_READ_TOKEN # from Grafana's environment; leave it unset if the cluster has no tokens
