# Has Grafana load the boards in the folder beside this file. docs/reference/influxql.md says where it goes.
apiVersion: 1
providers:
  - name: Shardline
    type: file
    options:
      path: /etc/grafana/provisioning/dashboards/shardline
