package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/api"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/net/transport"
)

const (
	reloadPeriod = 500 * time.Millisecond
	// expiryNotice is how early a certificate's expiry becomes a problem, or a quarter of its life if that is less.
	expiryNotice = 30 * 24 * time.Hour
)

// credentials are the node's secrets, tokens and certificate. They follow their files, and outlast a change that is unusable.
type credentials struct {
	log         *slog.Logger
	guard       *api.Guard
	checkTokens func(api.Tokens) error
	certificate atomic.Pointer[tls.Certificate] // nil without HTTPS
	sources     []*source

	transport   *transport.Transport
	firstSecret string
	fileSecrets atomic.Int64 // how many are in use from the token file, which it follows once that has had the first
}

// source is files that are loaded together.
type source struct {
	flag  string
	paths []string
	use   func(files [][]byte) error

	seen, loaded string // the files' contents or error: at the last look, and at the last load
	failing      atomic.Bool
}

func loadCredentials(cfg *Config, t *transport.Transport) (*credentials, error) {
	c := &credentials{log: cfg.Log, guard: api.NewGuard(cfg.Tokens, cfg.AllowedHosts), checkTokens: cfg.checkExposed, transport: t, firstSecret: cfg.Secret}
	if cfg.TokenFile != "" {
		tokens := &source{flag: "--token-file", paths: []string{cfg.TokenFile}, use: c.useTokens}
		c.sources = append(c.sources, tokens)
		// A supervisor may have put the same file in the environment, and not let the node read it.
		if err := tokens.load(tokens.read()); err != nil && len(cfg.Tokens.Write) == 0 {
			return nil, err
		} else if err != nil {
			c.log.Error("using the tokens of the flags and the environment until the token file is usable", "error", err)
		}
	}
	if cfg.CertFile != "" {
		certificate := &source{flag: "--tls-cert and --tls-key", paths: []string{cfg.CertFile, cfg.KeyFile}, use: c.useCertificate}
		c.sources = append(c.sources, certificate)
		return c, certificate.load(certificate.read())
	}
	return c, nil
}

func (c *credentials) useTokens(files [][]byte) error {
	t, err := ParseTokens(files[0])
	if err != nil {
		return err
	}
	if err := c.checkTokens(t); err != nil {
		return err
	}
	c.guard.SetTokens(t)
	c.log.Info("using only the tokens of the token file", "read", len(t.Read), "write", len(t.Write), "admin", len(t.Admin))
	return c.useSecrets(files[0])
}

func (c *credentials) useSecrets(file []byte) error {
	if c.firstSecret == "" || c.fileSecrets.Load() == 0 && !hasHadSecret(file, c.firstSecret) {
		return nil
	}
	secrets := secretsIn(file)
	if err := c.transport.SetSecrets(secrets); err != nil {
		return err
	}
	c.fileSecrets.Store(int64(len(secrets)))
	c.log.Info("using only the secrets of the token file", "count", len(secrets))
	return nil
}

// WithoutForerunners drops the chain of a self-signed certificate, which needs none. A renewal keeps its forerunners there, for clients.
func WithoutForerunners(cert tls.Certificate) *tls.Certificate {
	if bytes.Equal(cert.Leaf.RawIssuer, cert.Leaf.RawSubject) {
		cert.Certificate = cert.Certificate[:1]
	}
	return &cert
}

func (c *credentials) useCertificate(files [][]byte) error {
	cert, err := tls.X509KeyPair(files[0], files[1])
	if err != nil {
		return err
	}
	c.certificate.Store(WithoutForerunners(cert))
	c.log.Info("using the certificate", "expires", cert.Leaf.NotAfter)
	return nil
}

// read notes the files in seen.
func (s *source) read() (files [][]byte, err error) {
	files = make([][]byte, len(s.paths))
	for i := 0; i < len(files) && err == nil; i++ {
		files[i], err = os.ReadFile(s.paths[i])
	}
	s.seen = fmt.Sprintf("%s %v", files, err)
	return files, err
}

func (s *source) load(files [][]byte, err error) error {
	if err == nil {
		err = s.use(files)
	}
	s.loaded = s.seen
	s.failing.Store(err != nil)
	if err != nil {
		return fmt.Errorf("%s: %w", s.flag, err)
	}
	return nil
}

// reload loads a change once two looks have found the same, so that it takes no file that is half written.
func (s *source) reload() error {
	before := s.seen
	files, err := s.read()
	if s.seen != before || s.seen == s.loaded {
		return nil
	}
	return s.load(files, err)
}

func (c *credentials) follow(ctx context.Context) {
	var warned time.Time
	for len(c.sources) > 0 && sched.Sleep(ctx, sched.Real, sched.Beat(sched.Real, reloadPeriod)) == nil {
		for _, s := range c.sources {
			if err := s.reload(); err != nil {
				c.log.Error("a change is unusable, so what was loaded before stays in use", "error", err)
			}
		}
		if problem := c.expiryProblem(time.Now()); problem != "" && time.Since(warned) > 24*time.Hour {
			warned = time.Now()
			c.log.Warn(problem)
		}
	}
}

func (c *credentials) present(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.certificate.Load(), nil
}

func (c *credentials) expiryProblem(now time.Time) string {
	cert := c.certificate.Load()
	if cert == nil || cert.Leaf.NotAfter.Sub(now) > min(expiryNotice, cert.Leaf.NotAfter.Sub(cert.Leaf.NotBefore)/4) {
		return ""
	}
	return fmt.Sprintf("this node's certificate is valid only until %s: replace it, or run `shardline secure --renew`",
		cert.Leaf.NotAfter.Format(time.RFC3339))
}

func (c *credentials) failing() bool {
	return slices.ContainsFunc(c.sources, func(s *source) bool { return s.failing.Load() })
}

// report adds what the node that answers knows of its own credentials.
func (c *credentials) report(status *admin.Status) {
	if cert := c.certificate.Load(); cert != nil {
		status.CertificateExpires = cert.Leaf.NotAfter
	}
	if problem := c.expiryProblem(time.Now()); problem != "" {
		status.Problems = append(status.Problems, problem)
	}
	if c.failing() {
		status.Problems = append(status.Problems, "this node cannot use its token file or its new certificate: see its log")
	}
}

func (c *credentials) measure(with promauto.Factory) {
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_secrets", Help: "Cluster secrets that this node has from its token file.",
	}, func() float64 { return float64(c.fileSecrets.Load()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_credentials_unusable", Help: "1 while the token file or the certificate on disk cannot be used.",
	}, func() float64 {
		if c.failing() {
			return 1
		}
		return 0
	})
	if c.certificate.Load() != nil {
		with.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "shardline_certificate_expiry_timestamp_seconds", Help: "When the certificate in use for HTTPS expires.",
		}, func() float64 { return float64(c.certificate.Load().Leaf.NotAfter.Unix()) })
	}
}
