//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// EIGHT ranks the areas of the next eight points that K1 has bits for. Z10 and Z11 have each lane's best two keys.
#define EIGHT(at) \
	VMOVDQU64.Z  at(SI), K1, Z0        \
	VMULPD.Z     at(DI), Z16, K1, Z1   \
	VPSUBQ       Z7, Z0, Z0            \
	VCVTQQ2PD    Z0, Z0                \
	VSUBPD       Z6, Z1, Z1            \
	VMULPD       Z5, Z0, Z0            \
	VMULPD       Z4, Z1, Z1            \
	VSUBPD       Z0, Z1, Z1            \
	VPTERNLOGQ.Z $0xea, Z12, Z17, K1, Z1 \
	VPMINUQ      Z1, Z10, Z0           \
	VPMAXUQ      Z1, Z10, Z10          \
	VPMAXUQ      Z0, Z11, Z11          \
	VPSUBQ       Z19, Z12, Z12         \
	KSHIFTRQ     $8, K1, K1

// GREATEST sets every lane of z to the greatest of them.
#define GREATEST(z) \
	VSHUFI64X2 $0x4e, z, z, Z0 \
	VPMAXUQ    Z0, z, z        \
	VSHUFI64X2 $0xb1, z, z, Z0 \
	VPMAXUQ    Z0, z, z        \
	VPSHUFD    $0x4e, z, Z0    \
	VPMAXUQ    Z0, z, z

DATA places<>+0(SB)/8, $2047
DATA places<>+8(SB)/8, $2046
DATA places<>+16(SB)/8, $2045
DATA places<>+24(SB)/8, $2044
DATA places<>+32(SB)/8, $2043
DATA places<>+40(SB)/8, $2042
DATA places<>+48(SB)/8, $2041
DATA places<>+56(SB)/8, $2040
GLOBL places<>(SB), RODATA|NOPTR, $64

TEXT ·guess512(SB), NOSPLIT, $0-32
	MOVQ         chain+0(FP), R8
	MOVQ         buckets+8(FP), R9
	MOVQ         $0x3af0000000000000, AX // Scale
	VPBROADCASTQ AX, Z16
	MOVQ         $0x7ffffffffffff800, AX
	VPBROADCASTQ AX, Z17
	VMOVDQU64    places<>(SB), Z18
	MOVL         $8, AX
	VPBROADCASTQ AX, Z19
	VPBROADCASTQ Guesses_OriginT(R8), Z20
	VBROADCASTSD Guesses_OriginV(R8), Z21
	VPBROADCASTQ Guesses_AnchorT(R8), Z7
	VBROADCASTSD Guesses_AnchorV(R8), Z6
	XORQ         R10, R10

bucket:
	VPSUBQ       Z20, Z7, Z0
	VCVTQQ2PD    Z0, Z0
	VSUBPD       Z21, Z6, Z1
	VMULPD.BCST  Guess_N(R9), Z0, Z0
	VMULPD.BCST  Guess_N(R9), Z1, Z1
	VBROADCASTSD Guess_SumT(R9), Z4
	VBROADCASTSD Guess_SumV(R9), Z5
	VSUBPD       Z0, Z4, Z4
	VSUBPD       Z1, Z5, Z5
	VMOVSD       X4, Guess_Run(R9)
	VMOVSD       X5, Guess_Rise(R9)
	MOVQ         Guess_T(R9), SI
	MOVQ         Guess_V(R9), DI
	MOVQ         Guess_T+8(R9), CX
	VMOVDQA64    Z18, Z12
	VPXORQ       Z10, Z10, Z10
	VPXORQ       Z11, Z11, Z11

	// Few buckets have over 48 points, so this loop's end is seldom mispredicted.
points:
	MOVL    $48, DX
	CMPQ    CX, DX
	CMOVQLT CX, DX
	MOVQ    $-1, AX
	BZHIQ   DX, AX, AX
	KMOVQ   AX, K1
	EIGHT(0)
	EIGHT(64)
	EIGHT(128)
	EIGHT(192)
	EIGHT(256)
	EIGHT(320)
	ADDQ    $384, SI
	ADDQ    $384, DI
	SUBQ    $48, CX
	JG      points

	VMOVDQA64 Z10, Z2
	GREATEST(Z2)
	VMOVQ     X2, AX
	MOVQ      AX, Guess_Top(R9)
	NOTL      AX
	ANDL      $2047, AX
	MOVQ      AX, Guess_Pick(R9)
	VPCMPEQQ  Z2, Z10, K2
	VMOVDQA64 Z11, K2, Z10
	GREATEST(Z10)
	VMOVQ     X10, Guess_Second(R9)
	CMPQ      AX, Guess_From(R9)
	JL        done
	CMPQ      AX, Guess_To(R9)
	JGE       done

	MOVQ         Guess_T(R9), SI
	MOVQ         Guess_V(R9), DI
	VPBROADCASTQ (SI)(AX*8), Z7
	VMULPD.BCST  (DI)(AX*8), Z16, Z6
	ADDQ         $Guess__size, R9
	INCQ         R10
	CMPQ         R10, n+16(FP)
	JL           bucket

done:
	MOVQ R10, made+24(FP)
	VZEROUPPER
	RET
