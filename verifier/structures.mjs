// The structures of docs/formats.md that a receipt holds. Each function reads one from a Reader.
import { require } from './encoding.mjs';

const number = (r) => r.number();
const hash = (r) => r.take(32);
const key = (r) => r.take(32);
const signature = (r) => r.take(64);
const id = (r) => r.take(16);

function node(r) {
  const value = {
    id: r.number(), zone: r.string(), peer: r.string(), client: r.string(), http: r.string(),
    state: r.u8(), since: r.number(), keyFloor: r.number(),
  };
  require(!r.bool(), 'a node of the genesis has an issued key');
  return value;
}

const authority = (r) => ({
  epoch: r.number(), key: key(r), certificate: r.bytes(), crossCertificate: r.bytes(), endorsement: r.bytes(),
});
const generation = (r) => ({ voters: r.list(number), orderedAt: r.number() });
const placement = (r) => ({ generations: r.list(generation), settled: r.number() });

export function genesis(r) {
  require(r.u8() === 1, 'the genesis is not of format 1');
  return {
    replicas: r.number(), setsPerNode: r.number(), nodes: r.list(node), authorities: r.list(authority),
    authorityFloor: r.number(), placements: r.list(placement), adminKeyHash: id(r),
  };
}

const enrolment = (r) => ({ node: r.number(), rank: r.number(), key: key(r), signature: signature(r) });
const seal = (r) => ({ signer: enrolment(r), signature: signature(r), turns: r.number(), path: r.list(hash) });
const position = (r) => ({ term: r.number(), index: r.number(), hash: hash(r) });
const claim = (r) => ({ shard: r.shard(), position: position(r), generation: r.number() });
const checkpoint = (r) => ({ claim: r.withEncoding(claim), seals: r.list(seal) });

const header = (r) => ({
  shard: r.shard(), term: r.number(), index: r.number(), previous: hash(r), ownerTag: hash(r), bodyDigest: hash(r),
});

/** The start of a control entry's Body: as much of its Roster as a handover needs. */
export function controlRoster(r) {
  require(r.u8() === 1, 'a handover is not a control entry');
  return { generation: r.number(), voters: r.list(number), target: r.number(), incoming: r.list(number) };
}

const handover = (r) => ({
  header: header(r), body: r.bytes(), following: r.list(header), checkpoint: checkpoint(r),
});
const seats = (r) => ({ shard: r.number(), generation: r.number(), voters: r.list(number) });

const attestation = (r) => ({
  tenant: r.string(), tenantId: id(r), first: r.number(), width: r.number(), shardCount: r.number(),
  seats: r.list(seats),
});

const grounds = (r) => ({
  genesis: r.bytes(), successions: r.list(enrolment), handovers: r.list(handover),
  attestation: r.withEncoding(attestation), seals: r.list(seal),
});

export const proof = (r) => ({
  grounds: grounds(r), checkpoint: checkpoint(r), previous: hash(r), salt: id(r),
  before: r.list(hash), after: r.list(hash),
});
