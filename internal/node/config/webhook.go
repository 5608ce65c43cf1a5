package config

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// minSecretBytes is the least that Standard Webhooks allows.
const minSecretBytes = 24

// WebhookFile is a [[webhook]] table.
type WebhookFile struct {
	// Name has lower-case letters, digits and hyphens, and is no node's name. The stores remember how far each name has come.
	Name string `toml:"name"`
	// URL is an HTTP URL, `"env:NAME"` or `"file:PATH"`.
	URL string `toml:"url"`
	// Secret is `"env:NAME"` or `"file:PATH"`, which holds `whsec_` and at least 24 bytes in base64.
	Secret string `toml:"secret"`
	// Prefix selects the keys that start with it, and `""` selects all. The file's last table must have this line.
	Prefix *string `toml:"prefix,omitempty"`
	// States lists the states whose events are sent. The default is `["confirmed", "failed"]`.
	States *[]string `toml:"states,omitempty"`
}

// Webhook is a destination for events.
type Webhook struct {
	Name string
	// URL and Secret are as written, except on an executor. There URL is resolved, and Keys sign.
	URL, Secret string
	Keys        [][]byte
	// writtenURL is never resolved.
	writtenURL string
	// It gets the events whose key has Prefix, and whose state is among States, which is sorted.
	Prefix string
	States []order.State
	// Audience tells a prefix that is empty from one that is missing.
	Audience wire.Audience
}

func (c *checker) webhook(index int, f WebhookFile) Webhook {
	place := table("webhook", index, f.Name)
	w := Webhook{Name: c.name(place, f.Name), URL: strings.TrimSpace(f.URL), Secret: strings.TrimSpace(f.Secret), States: []order.State{order.Confirmed, order.Failed}}
	w.writtenURL = w.URL
	if f.Prefix == nil {
		w.Audience = wire.Unstated
	} else if w.Prefix = *f.Prefix; w.Prefix != "" {
		w.Audience = wire.Prefixed
	}
	c.require(isIndirect(w.URL) || isWebURL(w.URL), place, `url: expected an http or https URL, "env:NAME" or "file:PATH"`)
	c.require(isIndirect(w.Secret), place, `secret: expected "env:NAME" or "file:PATH", since every host has this file`)
	if f.States != nil {
		c.require(len(*f.States) > 0, place, "states: must name at least one")
		w.States = nil
		for _, name := range *f.States {
			state, known := order.ParseState(strings.ToLower(strings.TrimSpace(name)))
			c.require(known, place, "states: %q is none of waiting, queued, sent, included, confirmed, failed", name)
			w.States = append(w.States, state)
		}
		w.States = slices.Compact(slices.Sorted(slices.Values(w.States)))
	}
	return w
}

func isIndirect(source string) bool {
	return strings.HasPrefix(source, fromEnv) || strings.HasPrefix(source, fromFile)
}

func isWebURL(text string) bool {
	return isEndpoint(text) && strings.HasPrefix(strings.ToLower(text), "http")
}

func (p Paths) resolveWebURL(written string) (string, error) {
	url, holder, err := p.lookUp(written, textfile.Read)
	if err != nil {
		return "", fmt.Errorf("url: %w", err)
	}
	if !isWebURL(url) {
		return "", fmt.Errorf("url: %s is not an http or https URL", holder)
	}
	return url, nil
}

// resolve reads the URL and the secrets. No error repeats either.
func (w *Webhook) resolve(paths Paths) (err error) {
	if w.URL, err = paths.resolveWebURL(w.URL); err != nil {
		return err
	}
	secrets, holder, err := paths.lookUp(w.Secret, textfile.ReadSecret)
	if err != nil {
		return fmt.Errorf("secret: %w", err)
	}
	for secret := range strings.FieldsSeq(secrets) {
		key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_"))
		if err != nil || len(key) < minSecretBytes {
			w.Keys = nil
			break
		}
		w.Keys = append(w.Keys, key)
	}
	if w.Keys == nil {
		return fmt.Errorf("secret: %s must hold whsec_ and then at least %d random bytes in base64", holder, minSecretBytes)
	}
	return nil
}
