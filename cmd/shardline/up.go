package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/node/server"
)

// layoutFlags are chosen when a cluster is created.
type layoutFlags struct {
	Slice  longDuration `placeholder:"DURATION" help:"Length of a window, within which each new slice lies (default: 7d)."`
	Groups uint16       `placeholder:"N" help:"A fixed number of home groups (default: two a node, from 16 to 1,024, and more as nodes join)."`

	PlaceBy string `placeholder:"LABEL" help:"Keep the devices that share this label's value, such as a farm's, on few nodes."`
}

type upCommand struct {
	Nodes  int    `default:"3" help:"Number of nodes."`
	Voters int    `placeholder:"N" help:"Start the last N nodes with --voter-only, as in --nodes 5 --voters 2."`
	Dir    string `required:"" type:"path" help:"Directory for the cluster. If it has one already, that is reopened."`
	Port   int    `default:"8400" help:"Node i serves HTTP on this port plus i. As many ports again follow, for the nodes' own traffic."`
	layoutFlags
	Memory   byteSize `placeholder:"SIZE" help:"Memory limit of each node (default: half of the machine, divided between them)."`
	NodeArgs []string `arg:"" optional:"" env:"-" help:"More flags for every node, after --."`
}

func (*upCommand) Help() string {
	return `Starts node processes on loopback, lists them in DIR/cluster.json, and stays in the foreground.
Ctrl-C stops them. A node that dies is not restarted: run its argv from cluster.json.

Examples:

  shardline up --dir data
  shardline up --nodes 6 --dir data --port 9000 --slice 1d -- --log-level debug`
}

func (c *upCommand) Run(ctx context.Context) error {
	token, err := c.adminToken()
	if err != nil {
		return err
	}
	ctx, stop := untilHangup(ctx)
	defer stop()
	cluster, err := local.Start(ctx, local.Options{
		Nodes: c.Nodes, Voters: c.Voters, Dir: c.Dir, Port: c.Port, Slice: time.Duration(c.Slice), Groups: int(c.Groups),
		Memory: int64(c.Memory), Args: c.NodeArgs, Outlive: true,
		Token: token, PlaceBy: c.PlaceBy,
	})
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer cluster.Stop()
	fmt.Printf("ready: %d nodes in %s, the first at %s\n", c.Nodes, c.Dir, cluster.URLs()[cluster.First])
	for _, problem := range cluster.Uncopied {
		fmt.Fprintln(os.Stderr, "warning: not everything could be copied to the new nodes:", problem)
	}
	<-ctx.Done()
	return nil
}

// adminToken reads the nodes' settings as they will, and returns a token that lets up create their cluster.
func (c *upCommand) adminToken() (string, error) {
	var node nodeCommand
	if _, err := kong.Must(&node, kong.Name("shardline node"), environment, durations).Parse(append([]string{"--dir", c.Dir}, c.NodeArgs...)); err != nil {
		return "", fmt.Errorf("the flags for the nodes: %s", err.Error()) // unwrapped, or up's own usage would follow
	}
	if slices.ContainsFunc(c.NodeArgs, func(arg string) bool { return strings.HasPrefix(arg, "--tls-") }) {
		return "", errors.New("up's nodes serve plain HTTP on loopback: for HTTPS, start them with `shardline node`")
	}
	tokens := node.tokens()
	if node.TokenFile != "" {
		file, err := os.ReadFile(node.TokenFile)
		if err == nil {
			tokens, err = server.ParseTokens(file)
		}
		if err != nil {
			return "", fmt.Errorf("--token-file: %w", err)
		}
	}
	return cmp.Or(slices.Concat(tokens.Admin, tokens.Write)...), nil
}
