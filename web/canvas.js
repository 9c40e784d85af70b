// What both drawings share.

const style = getComputedStyle(document.documentElement);
export const colour = name => style.getPropertyValue(`--${name}`).trim();

export const count = number => Math.round(number).toLocaleString("en");

// Clears the canvas, and gives a pen that counts in CSS pixels.
export function freshPen(canvas) {
  const {clientWidth: width, clientHeight: height} = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "11px system-ui, sans-serif";
  return {pen, width, height};
}
