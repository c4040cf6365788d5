# Coordinators and the controller:  docker build -t REGISTRY/firstfault:0.4.0 .
# The same on top of your own image, for the job's pods:
#   docker build --build-arg BASE=REGISTRY/pytorch:1 --build-arg EXTRAS= -t REGISTRY/train:1 .
ARG BASE=python:3.12-slim
FROM ${BASE}
ARG EXTRAS=kubernetes
USER 0
COPY pyproject.toml README.md LICENSE /tmp/firstfault/
COPY src /tmp/firstfault/src
RUN python3 -m pip install --no-cache-dir "/tmp/firstfault${EXTRAS:+[$EXTRAS]}" \
    && rm -r /tmp/firstfault
COPY examples /opt/firstfault/examples
USER 1000:1000
CMD ["firstfault", "--help"]
