# See docs/service.md for how to run it.
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /tappet ./cmd/tappet && mkdir /data

FROM scratch
COPY --from=build /tappet /tappet
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
ENV TAPPET_DIR=/data TAPPET_LISTEN=:7001 TAPPET_PEER=:9001 TAPPET_HTTP=:8001
VOLUME /data
EXPOSE 7001 8001 9001
ENTRYPOINT ["/tappet"]
CMD ["serve"]
