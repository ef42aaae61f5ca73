package rules

import (
	"fmt"
	"net/url"
	"strings"
)

// LoginsVariable names, in a node's environment, URLs of Alertmanagers with their users and passwords. Blanks part them.
const LoginsVariable = "SHARDLINE_NOTIFY_LOGINS"

// addressOf returns a rule's Notify. If that has a user and no password, it takes the one that this node has for the same user and server.
func (s *Service) addressOf(p *program) (string, error) {
	u, err := url.Parse(p.Notify)
	if err != nil || u.User == nil {
		return p.Notify, nil // it was checked when the rule was applied
	}
	if _, has := u.User.Password(); has {
		return p.Notify, nil
	}
	for text := range strings.FieldsSeq(s.Logins) {
		if login, err := url.Parse(text); err == nil && login.Scheme == u.Scheme && login.Host == u.Host && login.User != nil && login.User.Username() == u.User.Username() {
			u.User = login.User
			return u.String(), nil
		}
	}
	if p.LacksPassword {
		return "", fmt.Errorf("backups leave out the password of %s: give every node that URL with it in %s, or apply the rule again", p.Notify, LoginsVariable)
	}
	return p.Notify, nil
}
