# From the repository's root: docker build --file deploy/Dockerfile --tag lockstep .

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --release

FROM debian:bookworm-slim
COPY --from=build /source/target/release/lockstep /usr/local/bin/
RUN install -d -m 700 -o 10001 -g 10001 /var/lib/lockstep
USER 10001:10001
ENV LOCKSTEP_DATA_DIR=/var/lib/lockstep LOCKSTEP_HTTP_ADDR=0.0.0.0:7700
VOLUME /var/lib/lockstep
EXPOSE 7700 7800
ENTRYPOINT ["lockstep"]
CMD ["serve"]
