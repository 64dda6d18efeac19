// A picture is {width, height, values}: float32, row after row. NaN means that there is no data.

const SAMPLES = 40_000;
const CLIPPED_SHARE = 0.003;

/** Reads the only kind of `.npy` file that stores send: version 1, little-endian float32. A cut has an axis of 1. */
export function parseNpy(buffer) {
  const start = 10 + new DataView(buffer).getUint16(8, true);
  const header = new TextDecoder().decode(buffer.slice(10, start));
  const [height, ...across] = header.match(/\(([\d, ]+)\)/)[1].split(",").map(Number);
  const width = Math.max(...across);
  return { width, height, values: new Float32Array(buffer, start) };
}

/** Values from all over the pictures, in order. The zeros outside a slice's circle are no measurement. */
export function sortedSample(...pictures) {
  const found = [];
  for (const { values } of pictures) {
    const stride = Math.max(1, values.length / SAMPLES / Math.SQRT2); // Irrational, so that it favours no column.
    for (let at = 0; at < values.length; at += stride) {
      const value = values[Math.floor(at)];
      if (value !== 0 && Number.isFinite(value)) found.push(value);
    }
  }
  return Float32Array.from(found).sort();
}

/** The values to show as black and white. A few outliers are clipped, so that they cannot flatten the rest. */
export function automaticRange(sample) {
  const skipped = Math.floor(CLIPPED_SHARE * sample.length);
  const [black = 0, white = 0] = [sample[skipped], sample.at(-1 - skipped)];
  const room = Math.abs(black) || 1;
  return white > black ? { black, white } : { black: black - room, white: black + room };
}

/** Sizes the canvas to the picture, and fills it with greys. */
export function paint(canvas, { width, height, values }, { black, white }) {
  const image = new ImageData(width, height);
  const { data } = image;
  const gain = 255 / (white - black);
  for (let index = 0, at = 0; index < values.length; index++, at += 4) {
    data[at] = data[at + 1] = data[at + 2] = (values[index] - black) * gain;
    data[at + 3] = Number.isNaN(values[index]) ? 0 : 255;
  }
  Object.assign(canvas, { width, height });
  canvas.getContext("2d").putImageData(image, 0, 0);
}

/** How many of the slice's pixels lie along one side of each of this picture's. */
export const reductionOf = (picture, columns) => Math.ceil(columns / picture.width);

/** Where the slice's pixel at `place` lies along one side of the picture, and which pixels share that value. */
export function blockAt(place, picture, columns) {
  const reduction = reductionOf(picture, columns);
  const index = Math.floor(place / reduction);
  const [first, last] = [index * reduction, Math.min((index + 1) * reduction, columns) - 1];
  return { index, span: first === last ? `${first}` : `${first}–${last}` };
}

/** Whether one part of a slice holds all of another. */
export const covers = (outer, inner) => outer && ["x", "y"].every((axis) => outer[axis][0] <= inner[axis][0] && inner[axis][1] <= outer[axis][1]);
