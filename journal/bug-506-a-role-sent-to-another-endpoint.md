# Bug 506: a role's credentials went to a service that is not AWS

**Found** by an independent tester, a model, with local mocks. A key had `endpoint=` in its URI, and its host was a container with a role. That endpoint was sent the role's key ID and session token, though the manual said that no role is used.

**Cause.** The code switched off one source of roles, the instance's, and left the rest of the SDK's chain on. A list of what is forbidden is wrong as soon as the SDK has one source more.

**Where else.** The backup's bucket left out its library's provider of roles. But that library's reader of the AWS files also signs in to SSO roles, and runs `credential_process`. The second reached the endpoint in a test. The first I know only from its source.
Nothing else is given AWS credentials. RPC endpoints, sources and webhooks get only the secrets that are configured for each.

| Option | Result |
|---|---|
| Switch off containers and web identities too | Not built. Profiles that assume a role, SSO and whatever comes next would stay. |
| Refuse any credentials with a session token | Not built. It asks for the role first, and other providers give temporary keys of their own. |
| **Let the SDK choose, and accept only its provider of fixed keys** | Chosen. `awskeys.Written` does so for both the KMS and the bucket, and asks no server. |

`credential_process` is refused too. It is how a host outside AWS gets a role, and nothing in its output tells a role from a user.
A role's credentials that someone has written into the variables or the profile are sent, since that is their choice. So is `AWS_ENDPOINT_URL_KMS`, which is set where the role is, and not in a key's URI.

**Tests.** `TestAnotherEndpointGetsNoRole` and `TestAnotherProviderGetsNoRole` have six cases each, and all failed first. For the bucket, most failed only for their message. No test has SSO, or an instance's service that is switched on.
On real processes, the tester's script now sees no request at the endpoint.

**Cost.** A signer that reached AWS's own KMS through `endpoint=` with a container's role cannot open its key until it is changed, and nor can a backup that used `credential_process` for another provider. Each says why.

**Before an upgrade.** `kestrel doctor` warns if the configuration has such an address and its own host has no written keys. It does not fail, since it runs where the endpoints' secrets are, and a host that neither signs nor backs up should have no such keys.
It asks no server. `awskeys.Written` could: with `defaults_mode = auto` the SDK asks the instance for its region, by its source. It now sets that mode itself.
