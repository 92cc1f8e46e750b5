// The structures of docs/reference/formats.md that proofs hold. Each function but the last three reads one from a Reader.
import * as write from './encoding.mjs';
import { H, require } from './encoding.mjs';

const MAX_MEMBERS = 9n;
const MAX_EVENTS = 1000n;
const MAX_SECTIONS = 100n;
const SECONDS_IN_10000_YEARS = 315569520000n;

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

function range(r) {
  const [first, width] = [r.number(), r.number()];
  if (width > 0n) return { first, width, shardCount: r.number() };
  const keyDelimiter = r.string();
  require(/^[!-~]$/.test(keyDelimiter), 'the key delimiter is not one visible ASCII character');
  return { first, keyDelimiter, width: r.number(), shardCount: r.number() };
}

const attestation = (r) => ({ tenant: r.string(), tenantId: id(r), ...range(r), seats: r.list(seats) });

const grounds = (r) => ({
  genesis: r.bytes(), successions: r.list(enrolment), handovers: r.list(handover),
  attestation: r.withEncoding(attestation), seals: r.list(seal, MAX_MEMBERS),
});

const siblings = (r) => ({ atomic: r.bool(), before: r.list(hash, MAX_SECTIONS), after: r.list(hash, MAX_SECTIONS) });

export const proof = (r, format) => ({
  grounds: grounds(r), checkpoint: checkpoint(r), previous: hash(r), salt: id(r),
  before: r.list(hash), after: r.list(hash), siblings: format === 4 && r.bool() && siblings(r),
});

const end = (r) => ({ position: r.withEncoding(position), timeMillis: r.number(), seal: seal(r) });

export const exportHead = (r, hasEnds) => ({
  grounds: grounds(r), checkpoints: r.list(checkpoint),
  ...(hasEnds && { challenge: r.string(), ends: r.list((each) => each.list(end, MAX_MEMBERS)) }),
});

const event1 = (r) => ({ id: r.string(), type: r.string(), json: r.bool(), data: r.bytes() });

function event(r) {
  const fields = { salt: id(r), id: r.string(), type: r.string(), flags: r.u8(), data: r.bytes(), metadata: r.bytes() };
  require(fields.flags <= 3, 'an event has unknown flags');
  require(fields.flags < 2 || (r.number() < SECONDS_IN_10000_YEARS && r.number() < 1e9), "an event's time is out of range");
  return fields;
}

/** What stands for the events of a batch that lists none. */
function stub(r) {
  const [count, dataBytes, keyed] = [r.number(), r.number(), r.bool()];
  require(count <= MAX_EVENTS, 'a stub has too many events');
  return { stub: { dataBytes, keyed }, events: r.repeat(count, () => ({ key: keyed && id(r), digest: hash(r) })) };
}

/** A batch from its stream on. `names` has what comes before. */
function batch(r, names) {
  const old = names.format === 1;
  const rest = { stream: r.string(), ...(old && { salt: id(r) }), events: r.list(() => r.withEncoding(old ? event1 : event), MAX_EVENTS) };
  if (rest.events.length === 0) Object.assign(rest, stub(r));
  require(names.firstVersion >= 1n && rest.events.length >= 1, 'a batch has no events, or no first version');
  return { ...names, ...rest };
}

const timeAndTenant = (r) => ({ timeMillis: r.number(), tenantId: id(r), tenant: r.string() });

function sections(r) {
  const shared = { format: 2, ...timeAndTenant(r) };
  const atomic = r.bool();
  const batches = r.list(() => batch(r, { ...shared, firstVersion: r.i64() }), MAX_SECTIONS);
  require(batches.length >= 2 && batches.flatMap(({ events }) => events).length <= MAX_EVENTS,
    'an entry has too few sections, or too many events');
  return { atomic, batches };
}

function removal(r) {
  const scope = ['stream', 'prefix', 'tenant'][r.u8()];
  require(scope, 'a removal has an unknown scope');
  return { scope, name: scope === 'tenant' ? '' : r.string(), through: scope === 'prefix' && r.number(), orderedBy: r.string() };
}

const hold = (r) => ({ id: id(r), prefix: r.string(), held: r.bool() });

/** The Body of a removal or a hold, after its kind. */
const ruling = (r, kind) => ({
  kind, tenantId: id(r), tenant: r.string(), ...(kind === 7 ? { removal: removal(r) } : { hold: hold(r) }),
  timeMillis: r.number(), control: r.number(), approvals: r.list(seal, MAX_MEMBERS),
});

/** An export holds no control entry in full. */
function entry(r) {
  const start = { shard: r.shard(), term: r.number(), index: r.number(), previous: hash(r) };
  const kind = r.u8();
  if (kind === 6) return { ...start, ...sections(r) };
  if (kind === 7 || kind === 8) return { ...start, ruling: r.withEncoding(() => ruling(r, kind)) };
  const format = { 0: 1, 2: 2 }[kind];
  require(format, 'an entry that is given in full holds no batch');
  return { ...start, batches: [batch(r, { format, firstVersion: r.number(), ...timeAndTenant(r) })] };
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

export const sectionsDigest = (atomic, digests) => H('hw4.sections', write.bool(atomic), write.list(digests));
