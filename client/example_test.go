package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	"github.com/shardline/shardline/client"
)

// connect reads the variables that `shardline secure` writes. A cluster on loopback needs none.
func connect() *client.Client {
	c, err := client.New(client.Config{
		URLs:   strings.Split(cmp.Or(os.Getenv("SHARDLINE_URL"), "http://127.0.0.1:8400,http://127.0.0.1:8401"), ","),
		Token:  cmp.Or(os.Getenv("SHARDLINE_TOKEN"), os.Getenv("SHARDLINE_WRITE_TOKEN"), os.Getenv("SHARDLINE_READ_TOKEN")),
		CAFile: os.Getenv("SHARDLINE_CA_CERT"),
	})
	if err != nil {
		log.Fatal(err)
	}
	return c
}

func ExampleClient_Chart() {
	chart, err := connect().Chart(context.Background(), &client.ChartRequest{
		Scope:  client.Scope{Selectors: []string{`power{site="north"}`}, Start: "now-1h", End: "now"},
		Points: 800,
	})
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == client.Unavailable {
		log.Fatal("out of reach: ", refusal.Unreachable)
	} else if err != nil {
		log.Fatal(err)
	}
	for _, line := range chart.Lines {
		fmt.Println(line.Series, len(line.T), "of", line.RawPoints)
	}
}

// This copies one turbine's history to a new name.
func ExampleClient_NewBulkWriter() {
	ctx, c := context.Background(), connect()
	from, err := c.Export(ctx, client.Scope{Selectors: []string{`{turbine="T7"}`}})
	if err != nil {
		log.Fatal(err)
	}
	defer from.Close()
	to := c.NewBulkWriter(ctx, client.BulkOptions{})
	for err == nil {
		var p client.Points
		p, err = from.Next()
		if err == nil {
			p.Labels["turbine"] = "north-7"
			err = to.Add(p.Series, p.T, p.V)
		}
	}
	if _, closed := to.Close(); closed != nil || !errors.Is(err, io.EOF) {
		log.Print(err, closed)
	}
}
