package accounts

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// A provider may tell a user's groups only at its UserInfo endpoint (OpenID Connect Core, 5.4). A sign-in's token then
// carries the access token behind the signed one, so that every node can ask there.
const tokenSeparator = "~"

func joinTokens(signed, accessToken string) string {
	return signed + tokenSeparator + base64.RawURLEncoding.EncodeToString([]byte(accessToken))
}

func splitToken(token string) (signed, accessToken string) {
	signed, rest, _ := strings.Cut(token, tokenSeparator)
	decoded, err := base64.RawURLEncoding.DecodeString(rest)
	if err != nil {
		return token, "" // which has no valid signature
	}
	return signed, string(decoded)
}

// userInfo returns a subject's claims, or none if the provider has no such endpoint.
func (p *Provider) userInfo(ctx context.Context, subject, accessToken string) (claims map[string]any, _ error) {
	keys, err := p.known(ctx)
	if err != nil || keys.userInfoURL == "" {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, keys.userInfoURL, nil)
	if err != nil {
		return nil, providerDown(err)
	}
	req.Header.Set("Authorization", "Bearer "+accessToken)
	resp, err := p.http.Do(req)
	if err != nil {
		return nil, providerDown(err)
	}
	defer resp.Body.Close()
	if isOutage(resp.StatusCode) {
		return nil, providerDown(fmt.Errorf("its UserInfo: %s", resp.Status))
	}
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%w: the identity provider's UserInfo says %s", ErrUnknown, resp.Status)
	}
	if err := json.NewDecoder(io.LimitReader(resp.Body, maxKeyBytes)).Decode(&claims); err != nil {
		return nil, providerDown(fmt.Errorf("its UserInfo must be plain JSON: %w", err))
	}
	if claims["sub"] != subject {
		return nil, fmt.Errorf("%w: its access token is another user's", ErrUnknown)
	}
	return claims, nil
}
