package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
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
		host, port, err := net.SplitHostPort(flag[1])
		if err != nil {
			return fmt.Errorf("%s: %w", flag[0], err)
		}
		if port == "" || port == "0" {
			return fmt.Errorf("%s %s needs a fixed port", flag[0], flag[1])
		}
		if ip, err := netip.ParseAddr(host); host == "localhost" || err == nil && ip.IsLoopback() {
			continue
		}
		if c.Secret == "" {
			return fmt.Errorf("%s %s is off loopback, which needs --secret"+secureHelp, flag[0], flag[1])
		}
		if flag[0] == "--http" && len(c.Tokens.Write) == 0 && c.TokenFile == "" {
			return fmt.Errorf("--http %s is off loopback, which needs --write-token"+secureHelp, flag[1])
		}
	}
	if (c.CertFile == "") != (c.KeyFile == "") {
		return errors.New("--tls-cert and --tls-key go together")
	}
	if c.Provider.Issuer != "" && len(c.Tokens.Write) == 0 && c.TokenFile == "" {
		return errors.New("--oidc-issuer needs --write-token, as a node with no tokens lets everyone do everything" + secureHelp)
	}
	return cmp.Or(c.Provider.Check(), checkTokens(c.Tokens))
}

// reachable puts host in an address that names none, such as 0.0.0.0:8400.
func reachable(addr, host string) string {
	h, port, err := net.SplitHostPort(addr)
	if ip, bad := netip.ParseAddr(h); err == nil && (h == "" || bad == nil && ip.IsUnspecified()) {
		return net.JoinHostPort(host, port)
	}
	return addr
}
