// The structures of docs/reference/formats.md that proofs hold. Each function but the last two reads one from a Reader.
import * as write from './encoding.mjs';
import { H, require } from './encoding.mjs';

const MAX_MEMBERS = 9n;
const MAX_EVENTS = 1000n;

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
const checkpoint = (r) => ({ claim: r.withEncoding(claim), seals: r.list(seal, MAX_MEMBERS) });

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
  attestation: r.withEncoding(attestation), seals: r.list(seal, MAX_MEMBERS),
});

export const proof = (r) => ({
  grounds: grounds(r), checkpoint: checkpoint(r), previous: hash(r), salt: id(r),
  before: r.list(hash), after: r.list(hash),
});

const end = (r) => ({ position: r.withEncoding(position), timeMillis: r.number(), seal: seal(r) });

export const exportHead = (r, hasEnds) => ({
  grounds: grounds(r), checkpoints: r.list(checkpoint),
  ...(hasEnds && { challenge: r.string(), ends: r.list((each) => each.list(end, MAX_MEMBERS)) }),
});

const event1 = (r) => ({ id: r.string(), type: r.string(), json: r.bool(), data: r.bytes() });
const event = (r) => ({ salt: id(r), ...event1(r), metadata: r.bytes() });

/** An export holds no control entry in full. */
function entry(r) {
  const start = { shard: r.shard(), term: r.number(), index: r.number(), previous: hash(r) };
  const format = { 0: 1, 2: 2 }[r.u8()];
  require(format, 'an entry that is given in full holds no batch');
  const batch = {
    firstVersion: r.number(), timeMillis: r.number(), tenantId: id(r), tenant: r.string(), stream: r.string(),
    format, ...(format === 1 && { salt: id(r) }),
    events: r.list((each) => each.withEncoding(format === 1 ? event1 : event), MAX_EVENTS),
  };
  require(batch.firstVersion >= 1n && batch.events.length >= 1, 'a batch has no events, or no first version');
  return { ...start, batch };
}

export function page(r) {
  const count = r.i64();
  require(count >= 1n, 'a page has no entries');
  return r.repeat(count, (each) => (each.bool() ? entry(each) : header(each)));
}

/** `encoded` is an Event, or in format 1 an Event1. */
export const eventDigest = ({ format, salt }, encoded) =>
  (format === 1 ? H('hw1.event', salt, encoded) : H('hw2.event', encoded));

export function bodyDigest({ format, firstVersion, timeMillis, tenantId, tenant, stream, salt }, eventDigests) {
  const names = [write.number(firstVersion), write.number(timeMillis), tenantId, write.string(tenant), write.string(stream)];
  return format === 1
    ? H('hw1.body', ...names, salt, write.list(eventDigests))
    : H('hw2.body', ...names, write.list(eventDigests));
}
