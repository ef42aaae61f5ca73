package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"sync/atomic"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/server"
	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/pgwire"
)

// sqlCommand has no --token, as each client brings its own. Its --listen and --memory are not a node's.
type sqlCommand struct {
	URL      []string `name:"url" group:"Cluster" default:"http://127.0.0.1:8400" help:"A node's address. Give several to carry on when one fails."`
	CACert   string   `name:"ca-cert" group:"Cluster" type:"path" help:"Trust this certificate instead of the system's."`
	OnlyURLs bool     `name:"only-urls" group:"Cluster" help:"Read only through those addresses, and not through the gateways that a cluster of over 64 nodes names."`

	Listen  string   `env:"SHARDLINE_SQL_LISTEN" default:"127.0.0.1:5432" placeholder:"HOST:PORT" help:"Address for clients (default: 127.0.0.1:5432)."`
	TLSCert string   `name:"tls-cert" type:"path" help:"Certificate for them, in PEM. Needed off loopback. It is read again for each connection."`
	TLSKey  string   `name:"tls-key" type:"path" help:"Its private key."`
	Memory  byteSize `env:"SHARDLINE_SQL_MEMORY" default:"1GiB" placeholder:"SIZE" help:"What all statements together may hold (default: 1GiB). The process may take twice that."`
}

func (*sqlCommand) Help() string {
	return `The password is a token, if the cluster has any, and the user may be anything. Nothing can be changed through SQL.

Example:

  shardline sql --url http://127.0.0.1:8400 &
  psql postgresql://127.0.0.1:5432/wind -c 'SELECT turbine, max(power) FROM scada GROUP BY turbine'`
}

func (c *sqlCommand) Run(ctx context.Context) error {
	cfg, err := c.config()
	if err != nil {
		return err
	}
	address, err := net.ResolveTCPAddr("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if cfg.Exposed = !address.IP.IsLoopback(); cfg.Exposed && cfg.TLS == nil {
		return fmt.Errorf("--listen %s is off loopback, where tokens would travel in the clear: give --tls-cert and --tls-key", c.Listen)
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return err
	}
	const besideBudget = 128 << 20
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), 2*min(int64(c.Memory), 1<<60)+besideBudget))
	outliveTerminal(cfg.Log)
	fmt.Printf("SQL is ready on %s\n", listener.Addr())
	pgwire.Serve(ctx, listener, cfg)
	return nil
}

func (c *sqlCommand) config() (cfg pgwire.Config, _ error) {
	const leastMemory = 32 << 20
	if c.Memory < leastMemory {
		return cfg, errors.New("--memory must be at least 32MiB")
	}
	transport, err := client.NewTransport(c.CACert)
	if err != nil {
		return cfg, err
	}
	cluster := client.Config{URLs: c.URL, OnlyURLs: c.OnlyURLs, Transport: transport}
	if _, err := client.New(cluster); err != nil {
		return cfg, err
	}
	cfg = pgwire.Config{Budget: exec.NewBudget(int64(c.Memory)), Version: buildVersion(), Log: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	cfg.SignIn = pgwire.SignInTo(cluster)
	if (c.TLSCert == "") != (c.TLSKey == "") {
		return cfg, errors.New("--tls-cert and --tls-key go together")
	} else if c.TLSCert != "" {
		cfg.TLS, err = followCertificate(c.TLSCert, c.TLSKey, cfg.Log)
	}
	return cfg, err
}

// followCertificate keeps the last usable pair while the files are being replaced.
func followCertificate(certFile, keyFile string, log *slog.Logger) (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	load := func() error {
		cert, err := tls.LoadX509KeyPair(certFile, keyFile)
		if err != nil {
			return fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
		current.Store(server.WithoutForerunners(cert))
		return nil
	}
	present := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if err := load(); err != nil {
			log.Warn("keeping the last certificate", "error", err)
		}
		return current.Load(), nil
	}
	return &tls.Config{GetCertificate: present, MinVersion: tls.VersionTLS12}, load()
}
