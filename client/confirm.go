package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"
)

var errStranger = errors.New("the cluster could not be confirmed at this address")

// confirming returns a transport whose every connection has first shown, in a health check with no token, that it leads to
// a cluster. An address may change hands between two connections.
func confirming(base *http.Transport, clusterID string, patience time.Duration) *http.Transport {
	t, dial := base.Clone(), base.DialContext
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	dialer := func(secure bool) func(context.Context, string, string) (net.Conn, error) {
		return func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			conn, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			if secure {
				config := cmp.Or(t.TLSClientConfig.Clone(), &tls.Config{MinVersion: tls.VersionTLS12})
				host, _, _ := net.SplitHostPort(address)
				config.ServerName, config.NextProtos = cmp.Or(config.ServerName, host), nil
				conn = tls.Client(conn, config)
			}
			deadline, _ := ctx.Deadline()
			if err := cmp.Or(conn.SetDeadline(deadline), confirm(conn, address, clusterID), conn.SetDeadline(time.Time{})); err != nil {
				return nil, errors.Join(err, conn.Close())
			}
			return conn, nil
		}
	}
	t.DialContext, t.DialTLSContext = dialer(false), dialer(true)
	if base.Proxy != nil {
		t.Proxy = func(r *http.Request) (*url.URL, error) {
			proxy, err := base.Proxy(r)
			if proxy != nil { // its own connections cannot be seen from here
				return nil, errStranger
			}
			return proxy, err
		}
	}
	return t
}

func confirm(conn net.Conn, address, clusterID string) error {
	check := &http.Request{Method: http.MethodGet, URL: &url.URL{Host: address, Path: "/health"}}
	if err := check.Write(conn); err != nil {
		return err
	}
	resp, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, 64<<10)), check)
	if err != nil {
		return err
	}
	if resp.Body.Close() != nil || resp.Close || resp.Header.Get(clusterHeader) != clusterID {
		return errStranger
	}
	return nil
}
