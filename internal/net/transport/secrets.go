package transport

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
)

// A node has several secrets while one replaces another. A caller offers their names as its application protocols, and the
// connection uses the newest that both have. It ends when either drops that secret.

type sharedKey struct {
	*tls.Config // which trusts this one alone

	name string
	life context.Context
	drop context.CancelFunc
}

// secrets are oldest first.
type secrets []*sharedKey

// SetSecrets replaces those of a Transport that began with one. They are oldest first. Calls must not overlap.
func (t *Transport) SetSecrets(texts []string) error {
	var old, next secrets
	if before := t.secrets.Load(); before != nil {
		old = *before
	}
	for _, text := range texts {
		config, err := mutualTLS(text)
		if err != nil {
			return err
		}
		name := fmt.Sprintf("shardline-%.8x", sha256.Sum256(config.Certificates[0].Certificate[0]))
		s := old.newest([]string{name})
		if s == nil {
			s, config.NextProtos = &sharedKey{Config: config, name: name}, []string{name}
			s.life, s.drop = context.WithCancel(context.Background())
		}
		next = append(next, s)
	}
	if len(next) == 0 {
		return errors.New("a node cannot give up its last secret")
	}
	t.secrets.Store(&next)
	for _, s := range old {
		if !slices.Contains(next, s) {
			s.drop()
		}
	}
	return nil
}

// newest returns nil if none has one of the names.
func (all secrets) newest(names []string) *sharedKey {
	for _, s := range slices.Backward(all) {
		if slices.Contains(names, s.name) {
			return s
		}
	}
	return nil
}

// bind has a connection end with the secret.
func (s *sharedKey) bind(c *conn) {
	unbind := context.AfterFunc(s.life, c.close)
	context.AfterFunc(c.life, func() { unbind() })
}

func (all secrets) server(under net.Conn, c *conn) *tls.Conn {
	return tls.Server(under, &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		s := cmp.Or(all.newest(hello.SupportedProtos), all[0]) // release 0.5.0 names none
		s.bind(c)
		return s.Config, nil
	}})
}

func (all secrets) client(under net.Conn, c *conn) *tls.Conn {
	config, used := all[0].Clone(), all[0]
	config.NextProtos, config.RootCAs = nil, x509.NewCertPool()
	for _, s := range all {
		config.NextProtos = append(config.NextProtos, s.name)
		config.RootCAs.AddCert(s.Certificates[0].Leaf)
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		at := slices.IndexFunc(all, func(s *sharedKey) bool { return s.Certificates[0].Leaf.Equal(state.PeerCertificates[0]) })
		if at < 0 {
			return errors.New("the node has another secret")
		}
		used = all[at]
		used.bind(c)
		return nil
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &used.Certificates[0], nil }
	return tls.Client(under, config)
}
