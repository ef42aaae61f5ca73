package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/api"
	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node/machine"
)

const secureHelp = "; `shardline secure` makes the secret and the tokens"

// Config is the settings of a node's process.
type Config struct {
	Dir       string
	HTTP      string // the address for clients
	Listen    string // the address for other nodes
	Advertise string // how other nodes reach Listen, if that differs
	Seeds     []string
	Name      string // by default, the advertised address
	Domain    string // by default, the host's name
	VoterOnly bool   // see cluster.Node

	Secret            string
	Tokens            api.Tokens
	TokenFile         string   // replaces Tokens, and is followed as it changes
	AllowedHosts      []string // names by which clients may reach a node that has no tokens
	CertFile, KeyFile string
	PlainHTTP         bool // clients off loopback may do without TLS
	Provider          accounts.ProviderConfig

	Memory       int64
	Cache        int64 // zero leaves it to Memory
	DiskReserve  int64 // zero is the default
	OffloadCache int64 // bytes of disk; zero is the default
	Cores        int
	DeadAfter    time.Duration
	SlowQuery    time.Duration
	Strings      string // see api.Config
	Version      string
	Log          *slog.Logger

	withCache int64 // Memory if that was given, and otherwise the whole machine
}

// complete fills in the defaults, refuses unsafe settings, and returns the node's entry in the topology.
func (c *Config) complete() (cluster.Node, error) {
	if err := c.checkExposure(); err != nil {
		return cluster.Node{}, err
	}
	c.withCache = cmp.Or(c.Memory, machine.MostMemory())
	c.Cores, c.Memory = cmp.Or(c.Cores, machine.Cores), cmp.Or(c.Memory, machine.MemoryShare(1))
	if c.Memory < machine.MinMemory {
		return cluster.Node{}, fmt.Errorf("--memory is %d bytes, and a node needs %d MiB", c.Memory, machine.MinMemory>>20)
	}
	if machine.GoMemoryLimit < machine.MinMemory {
		return cluster.Node{}, fmt.Errorf("GOMEMLIMIT is %d bytes, and a node needs %d MiB", machine.GoMemoryLimit, machine.MinMemory>>20)
	}
	c.Memory, c.withCache = min(c.Memory, machine.GoMemoryLimit), min(c.withCache, machine.GoMemoryLimit)
	hostname, err := os.Hostname()
	if err != nil {
		return cluster.Node{}, err
	}
	self := cluster.Node{Addr: reachable(cmp.Or(c.Advertise, c.Listen), hostname), Domain: cmp.Or(c.Domain, hostname), Newest: cluster.NewestVersion}
	host, _, err := net.SplitHostPort(self.Addr)
	if err != nil {
		return cluster.Node{}, fmt.Errorf("--advertise: %w", err)
	}
	self.Name, self.HTTP, self.VoterOnly = cmp.Or(c.Name, self.Addr), reachable(c.HTTP, host), c.VoterOnly
	for _, seed := range c.Seeds {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return cluster.Node{}, fmt.Errorf("--seed takes other nodes' --listen addresses, as HOST:PORT: %w", err)
		}
	}
	return self, nil
}

func (c *Config) checkExposure() error {
	for _, flag := range [][2]string{{"--listen", c.Listen}, {"--http", c.HTTP}} {
		_, port, err := net.SplitHostPort(flag[1])
		if err != nil {
			return fmt.Errorf("%s: %w", flag[0], err)
		}
		if port == "" || port == "0" {
			return fmt.Errorf("%s %s needs a fixed port", flag[0], flag[1])
		}
		if !onLoopback(flag[1]) && c.Secret == "" {
			return fmt.Errorf("%s %s is off loopback, which needs --secret"+secureHelp, flag[0], flag[1])
		}
	}
	if c.TokenFile == "" || len(c.Tokens.Write) > 0 { // these serve until the file is usable
		if err := c.checkExposed(c.Tokens); err != nil {
			return err
		}
	}
	if !onLoopback(c.HTTP) && c.CertFile == "" && !c.PlainHTTP {
		return fmt.Errorf("--http %s is off loopback, where tokens would travel in the clear: give --tls-cert and --tls-key, "+
			"which `shardline secure --host NAME` makes, or set SHARDLINE_PLAIN_HTTP=true if a proxy or the network encrypts for you", c.HTTP)
	}
	if (c.CertFile == "") != (c.KeyFile == "") {
		return errors.New("--tls-cert and --tls-key go together")
	}
	if c.Provider.Issuer != "" && len(c.Tokens.Write) == 0 && c.TokenFile == "" {
		return errors.New("--oidc-issuer needs --write-token, as a node with no tokens lets everyone do everything" + secureHelp)
	}
	return cmp.Or(c.Provider.Check(), checkTokens(c.Tokens))
}

// checkExposed fails if the tokens would let a sender on another machine act as an admin.
func (c *Config) checkExposed(t api.Tokens) error {
	switch {
	case onLoopback(c.HTTP):
		return nil
	case len(t.Write) == 0:
		return fmt.Errorf("--http %s is off loopback, which needs --write-token and --admin-token"+secureHelp, c.HTTP)
	case len(t.Admin) == 0 || slices.ContainsFunc(t.Admin, func(token string) bool { return slices.Contains(t.Write, token) }):
		return fmt.Errorf("--http %s is off loopback, which needs an --admin-token that is no write token, "+
			"or every sender could delete"+secureHelp, c.HTTP)
	}
	return nil
}

func onLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}

// reachable puts host in an address that names none, such as 0.0.0.0:8400.
func reachable(addr, host string) string {
	h, port, err := net.SplitHostPort(addr)
	if ip, bad := netip.ParseAddr(h); err == nil && (h == "" || bad == nil && ip.IsUnspecified()) {
		return net.JoinHostPort(host, port)
	}
	return addr
}
