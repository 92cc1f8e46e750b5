import { text } from './checks.js';
import { badRequest } from './errors.js';
import { parse, stringify } from './json.js';
import { Scanner } from './scanner.js';

/** Describe your events as a union of such shapes. The client does not check stored events against it. */
export interface EventShape {
  type?: string;
  /** Any JSON value, in which a bigint or a RawJson may stand; or a Uint8Array, for a binary event. */
  data: unknown;
}

export type NewEvent<E extends EventShape = EventShape> = E & {
  /** Unique in the stream. An id is written once, however often it is sent. */
  id: string;
  /** A JSON object of up to 16 KiB. It is not compared when an id is repeated. */
  metadata?: object | undefined;
  /** When it happened, as a Date or in RFC 3339. It is not compared when an id is repeated. */
  occurredAt?: Date | string | undefined;
};

export type StoredEvent<E extends EventShape = EventShape> = E & {
  tenant: string;
  stream: string;
  version: number;
  id: string;
  type: string;
  /** The leader's clock when it took the event. It plays no part in order. */
  time: Date;
  /** The time that its writer gave, or else the same as `time`. */
  occurredAt: Date;
  /** The same in RFC 3339, with the digits that a Date cannot hold. */
  occurredAtText: string;
  /** A Uint8Array only if a client of the binary port stored something that is no JSON object. */
  metadata: Record<string, unknown> | undefined;
  /** The data's JSON exactly as it was stored, or undefined for a binary event. */
  dataJson: string | undefined;
  metadataJson: string | undefined;
  /** In a feed, whether this is the last event of its append that the feed carries. */
  endsAppend: boolean | undefined;
};

/** Those of a stored event, so that one can be appended elsewhere. Any other field would be dropped unseen. */
const FIELDS = new Set(Object.keys(blank('', '')));

export function encodeEvent(event: NewEvent): string {
  if (Object(event) !== event) throw badRequest('an event must be an object with an id and data');
  for (const field in event) {
    if (!FIELDS.has(field)) throw badRequest(`an event has no field ${field}; put it in data or metadata`);
  }
  const { id, type = '', data, metadata, occurredAt } = event;
  const payload =
    data instanceof Uint8Array
      ? `"data_base64":"${Buffer.from(data.buffer, data.byteOffset, data.length).toString('base64')}"`
      : jsonField('data', data);
  const rest = metadata === undefined ? '' : `,${jsonField('metadata', metadata)}`;
  const time = occurredAt === undefined ? '' : `,"occurred_at":${stringify("an event's occurredAt", occurredAt)}`;
  return `{"id":${JSON.stringify(text("an event's id", id))},"type":${JSON.stringify(type)},${payload}${rest}${time}}`;
}

/** A node cannot tell the white space around a value from the body's own, so such a value goes as text. */
function jsonField(name: string, value: unknown): string {
  const json = stringify(`an event's ${name}`, value);
  if (json === json.trim()) return `"${name}":${json}`;
  // Large data would not fit in a body twice.
  return `${name === 'data' ? '' : `"${name}":${json},`}"${name}_text":${JSON.stringify(json)}`;
}

function blank(tenant: string, stream: string): Record<keyof StoredEvent, unknown> {
  return {
    tenant,
    stream,
    version: 0,
    id: '',
    type: '',
    time: undefined,
    occurredAt: undefined,
    occurredAtText: '',
    data: undefined,
    metadata: undefined,
    dataJson: undefined,
    metadataJson: undefined,
    endsAppend: undefined,
  };
}

/** Only a feed's events name their tenant and stream. */
export function decodeEvent<E extends EventShape>(json: Scanner, tenant = '', stream = ''): StoredEvent<E> {
  const event = blank(tenant, stream);
  json.each(() => {
    const field = json.string();
    switch (field) {
      case 'tenant':
      case 'stream':
      case 'id':
      case 'type':
        event[field] = json.string();
        break;
      case 'version':
        event.version = Number(json.value());
        break;
      case 'time': {
        const time = json.string();
        event.time = new Date(time);
        event.occurredAtText ||= time;
        break;
      }
      case 'occurred_at':
        event.occurredAtText = json.string();
        break;
      case 'data':
        event.data = parse((event.dataJson = json.padded()));
        break;
      case 'metadata':
        event.metadata = parse((event.metadataJson = json.padded()));
        break;
      case 'data_base64':
        event.data = Buffer.from(json.string(), 'base64');
        break;
      case 'metadata_base64':
        event.metadata = Buffer.from(json.string(), 'base64');
        break;
      case 'ends_append':
        event.endsAppend = json.value() === 'true';
        break;
      default:
        json.value();
    }
  });
  event.occurredAt = new Date(event.occurredAtText as string);
  return event as StoredEvent<E>;
}

/** A reply that has events beside its other fields. */
// eslint-disable-next-line @typescript-eslint/no-unnecessary-type-parameters -- The caller knows the reply's shape.
export function decodePage<P extends { events: StoredEvent[] }>(body: string, tenant?: string, stream?: string): P {
  const json = new Scanner(body);
  const events: StoredEvent[] = [];
  const page: Record<string, unknown> = { events };
  json.each(() => {
    const field = json.string();
    if (field === 'events') json.each(() => events.push(decodeEvent(json, tenant, stream)));
    else page[field] = JSON.parse(json.value());
  });
  return page as P;
}
