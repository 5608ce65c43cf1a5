// Package pki issues and loads the certificates with which nodes prove their name and role to
// each other. A cluster trusts its own authority and no other.
package pki

import (
	"crypto/x509"
	"math/big"
	"strings"
)

// Role is what a node does, and so what it may say to others.
type Role string

// The roles that hold a certificate.
const (
	Store    Role = "store"
	Signer   Role = "signer"
	Executor Role = "executor"
	// Operator is a person's command line, used to change a shard's membership.
	Operator Role = "operator"
)

// Identity is what a certificate says about its holder.
type Identity struct {
	Name string
	Role Role
}

// IdentityOf reads a verified certificate. The name is its common name, which is also its one
// DNS name, and the role is its organizational unit.
func IdentityOf(cert *x509.Certificate) Identity {
	id := Identity{Name: cert.Subject.CommonName}
	if units := cert.Subject.OrganizationalUnit; len(units) == 1 {
		id.Role = Role(units[0])
	}
	return id
}

// Serial writes a certificate's serial number.
func Serial(number *big.Int) string { return number.Text(16) }

// Member returns the identity of one of the executors that share a pool's certificate. No configured name has a dot.
func (id Identity) Member(suffix string) Identity {
	return Identity{Name: id.Name + "." + suffix, Role: id.Role}
}

// CertName returns the name that a node's certificate and table bear. That is its pool's, if it is a member of one.
func CertName(node string) string {
	name, _, _ := strings.Cut(node, ".")
	return name
}
