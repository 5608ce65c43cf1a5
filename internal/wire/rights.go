package wire

// AddressLacksRights means that calls revert from one signer address, and run from others.
const AddressLacksRights WarningKind = "address_lacks_rights"

// OrdersForbidden means that the policy in force forbids orders that were accepted, and are not signed yet.
const OrdersForbidden WarningKind = "orders_forbidden"

// PrerequisiteUnknown means that orders have waited long for a key, named in their After, that nobody has submitted.
const PrerequisiteUnknown WarningKind = "prerequisite_unknown"
